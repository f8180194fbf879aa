# Fewer stations are fitted twice, and where the first ten seconds go

**Problem.** The calibrator and its fits should take half of what they did: 100 + 123 ms a second on `nation-attacked`. The first 10 s cost twice the steady load. And against 0.6.0, one seed of `dense-radio` had a horizontal p95 of 11 m for 9, and fewer heights.

## What a fit costs

About 0.13 ms for each station and 1.5 µs for each hearing. No function has 6% of it, and no line 2%. A sound region is fitted at about 2, 5, 13, 25 and 50 s, and over 8 in 10 fits weigh only once.
What could be cut was the rim. A region of 100 stations had 270 in its fit, and each of the peak's three had 150 to 195 of all 220.

The calibrator alone, in ms a second for the fits after the first 10 s. They ran at once on a very busy machine, where like runs differ by a fifth.

| stations of a region; of its rim | `nation-attacked` | `continent` |
|---|---|---|
| 100; 170 | 108 | 119 |
| **100; 120** | 68 | 102 |
| 160; 170 | 75 | 140 |
| 160; 120 | 70 | 130 |
| 250; 170 | 87 | 171 |
| 250; 120 | 55 | 154 |

Larger regions lose on `continent`, where each fault's effects are worked out for more stations. But a network of up to 300 stations within 1,500 km is now one region, which is no larger than a region with its rim.

| change | gain by itself | price |
|---|---|---|
| A rim of 120 | `nation`: 0.7 of the fits. Heights 85.0 to 85.2%. | With 330 stations under 90 aircraft, four seeds deliver 99.92% for 99.97. |
| One region | About half of the fits at the peak and with dense radio. With echoes everywhere, 0.5. | Over rough surveys, three seeds have 83.2% of heights for 83.5. A fourth has 80.5 for 83.3. |
| A region's first fit is due after 0.2 s, whatever its size | One region alone had lost 0.25 point of the peak's delivery from the start. With this it gains 0.05, and `nation-attacked` 0.3. | |
| The sums of crossings lie side by side | The calibrator of `ordinary-day`: 37 to 30 ms a second. The same bytes. | |

Together, side by side on one core, as calibrator + fits:

| ms a second | the first 10 s | later |
|---|---|---|
| `nation-attacked` | 148 + 158 → 145 + 118 | 98 + 126 → 97 + 92 |
| `continent` | 108 + 294 → 104 + 273 | 73 + 134 → 72 + 102 |
| `ordinary-day` | 10 + 17 → 9 + 12 | 32 + 20 → 23 + 7 |
| the peak | 6 + 23 → 7 + 17 | 5 + 8 → 5 + 4 |

**So half is missed:** it is 0.84 on the two large loads, 0.57 on `ordinary-day` and 0.71 at the peak. What stands in the way is memory. A fit's blocks are 4.6 kB for each reply, and are gone through station by station four times.
The calibrator's hottest line has 2% of it, and is the first touch of a region's covariance.

`rough_survey_costs_sevenfold` passes at 1.7. With `--echoes` it **still fails,** at 3.3 where 3 would pass: 80 faults are adopted over 20 s, and each fit weighs two or three times.

**What failed.** Keeping 8 replies for each station in place of 16 saved nothing. Taking in every reply before the first fit made that dearer, and the gate no cheaper. A price of 18 µs for 30 won no heights for the single region.

## The debt in accuracy

**The p95 was chance.** Six new seeds of `dense-radio`, with little Mode A/C, have 7.2 m for 0.6.0's 7.6. On seed 7 the corridor's fixes swing together by 10 m for the first 20 s, in both builds, while the beacons' clocks settle.
A fit at 9 s took the swing for biases, and the next came at 19 s. I first blamed the map of echoes, which goes one step in each fit. Three steps changed nothing over the six seeds.

**The heights were not.** Those seeds had 82.6% for 83.9, and two of them lost all of it. In one, the same settling passed for a dozen beacons that had each moved a kilometre in 2 s, with a chance near 1.
Such a move shifts no clock by more than 10 to 30 m, but [a faint fault](faint-faults.md) was judged by its own size. They added 44 m to a timed height's error, beside 15 from the covariance.
A beacon's move is now faint if it shifts no clock by 50 m. Over four of the seeds that gives back 0.5 point, and one region 0.15 more. **About half of the debt is left.** A quarter of the price for a fit gave 0.7 point, for a third more CPU.
Counting only the likeliest of a station's overlapping echoes gave nothing.

## The first ten seconds

`nation`, in ms for each of the first seconds, before the changes above. Mode S is from a run without Mode A/C.

| second | 1 | 2 | 3 | 4 | 5 | 6 | steady | the excess of 10 s |
|---|---|---|---|---|---|---|---|---|
| lanes | 517 | 1,521 | 1,621 | 934 | 619 | 748 | 432 | 3,700 |
| of which Mode S | 297 | 829 | 1,451 | 596 | 441 | 346 | 168 | 3,100 |
| tiles | 130 | 894 | 1,158 | 1,251 | 668 | 633 | 268 | 3,700 |
| fits | 0 | 308 | 97 | 307 | 247 | 0 | 106 | 1,000 |
| calibrator | 29 | 56 | 56 | 68 | 53 | 71 | 39 | 160 |

No report is made before the third second, yet all is solved and tracked. [Holding that back](fits-by-evidence.md#what-failed) has cost codes before.
Then every aircraft is reported at once, by a first fit that has 17 hearings for each station and lists five times as many faults as a later one. The sample has no more to give by then, and a later fit would delay the first reports.
In tiles, two fifths of the first 4 s go to stamps that are still untested. With `gnss` stations, a third of the calibrator's first seconds follows suspects that a crowd then acquits.
