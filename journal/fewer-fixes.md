# Fewer fixes and fewer gates in Mode S

**Problem.** Lanes are seven tenths of the engine's units. The aim was to halve their Mode S half on every load. **It was missed: it takes 0.72 to 0.82 of what it did,** and about half of 0.6.0's.

All times are of lanes with Mode A/C left out (`stage_bench run --mode-s`), on seed 7, with two builds sharing one core of a machine that had three times as much work as cores. Each pair ran once, and like pairs differ by up to 0.04.

| ratio to | `nation-attacked` | `continent` | `peak` | `ordinary-day` |
|---|---|---|---|---|
| 6efb6e8f: first 10 s; later | 0.82; 0.76 | 0.83; 0.76 | 0.87; 0.82 | 0.97; 0.72 |
| 0.6.0 | 0.15; 0.53 | 0.57; 0.53 | 0.59; 0.54 | 0.63; 0.47 |

The newer build also has a change to the clocks' recovery from spoofing. With the smaller fits of e3e6aab4 too, the later ratios to 6efb6e8f are 0.76, 0.71, 0.79 and 0.70.
The timer's own readings are in both, and are about a tenth of the figure on `peak`.

## Where it went

| before | `nation-attacked` | `continent` | `peak` | `ordinary-day` |
|---|---|---|---|---|
| the gate, % | 31 | 26 | 25 | 42 |
| the rest of a fix and its report, % | 34 | 40 | 42 | 30 |
| receptions that are wanted, and their groups, % | 12 | 10 | 8 | 7 |
| frames: screening, ADS-B, registers and fetching, % | 23 | 24 | 25 | 21 |
| fixes a second; weighed | 10,900; 7,800 | 35,900; 24,300 | 3,480; 2,400 | 5,000; 3,100 |
| due; averaged before a report; idle; for content | 3,720; 3,140; 1,490; 2,540 | 10,500; 13,400; 4,890; 7,010 | 1,050; 1,210; 470; 750 | 1,160; 2,900; 320; 610 |

On `peak`, callgrind counts 29,000 instructions for a gate, 21,000 for the rest of a fix, and 650 for each frame in each tick.

## What was kept

| change | by itself | reports |
|---|---|---|
| A clearance lasts 5.5 s, and covers any fix that is on course. A fix with sharper timing takes less of the height's doubt. | Gates on `peak` 2,400 → 1,480 a second, and on `ordinary-day` 3,100 → 1,870 | Heights gain 0.2 and 0.5 point |
| An altitude, an ADS-B position or a callsign that is as expected is taken with no fix. Altitudes are wanted after 2 s, for 2.5. | Fixes 3,390 → 2,880, and 4,980 → 4,660 | The p95 on `peak` goes from 7.7 to 8.0 m. An idle fix at 2.1 to 2.4 s makes that 7.8. |
| A report's fix is spared the faults of its timed height, for 4 s after one that was not | A tenth of the gate's instructions on `peak` | The same figures |
| A frame's receptions are queued together, fields are decoded with fewer branches, and Eigen's lists of rows are avoided | With those above, instructions on `peak` 0.72, and time 0.79 to 0.84 | |
| No height is learned from a fix whose risk is unknown. Only one that is good to 60 m is weighed for it, for 150. | About a tenth fewer full gates | Heights gain 0.3 to 0.5 point |
| At most three fixes are averaged, for four | 7% fewer fixes on `ordinary-day`, and 1% on `peak` | The p95 grows by 0.1 m |
| Groups keep their stations' indices. A track keeps its variance. | 3% of the instructions, and up to 0.05 of the time | |

**Why a long clearance is safe.** A report's own fix is always weighed for its place. The fixes between reports can only pull the track, and each lies within 30 m of its course.

**Why it had cost heights before.** A doubt was scaled up for a coarser fix, and never down for a sharper one. And a fix in doubt is not merely worthless to the mean of heights: the lasting variance moves towards its own, which undoes about one sound fix.
That is right for a fix that was weighed, since it tells against the earlier ones too. It is wrong for one that is only unknown.

**Why content needs no fix.** A fix showed whose the frame was. But if it says what this track expects, another aircraft's would be as true. Anything else is solved as before.

**The account.** Against 6efb6e8f, 266 odd networks have no more wrong reports, and the same delivery. One of them, 3070070013, fell from 71 to 65% from the start, which is not traced.
Against 0.6.0, Mode S p95 is now 7% higher on `peak` and 4 to 5% on `continent` and `ordinary-day`. En route it is 6% higher on `nation` and 8% on `dense-faults`. So that budget is nearly all spent.

## What failed

| tried | what happened |
|---|---|
| The idle fix waits for a frame with a position or an altitude | 5% fewer fixes, and slightly fewer altitudes. Taking content with no fix saves 15%. |
| Averaging less where the lasting error is large | On `peak`, 19% fewer fixes for 13% of p95. On `ordinary-day`, 28% for 6%. |
| A steadier filter, with a quarter of the jerk | It wins 4% of p95, which would pay for about 5% of the cost. Not kept: it suits our simulator's straight flights, and tracks already lag in some turns. |
| Weighing for the height only on tracks that lack a good one | 5 to 10% fewer full gates, for one more rule |
| One fix in 0.5 s until a large network's first fit | About a tenth of the first 10 s on `nation-attacked`. But first reports came later, which cost 0.1 point from the start. |
| One reception of a frame that is wanted only for its content, and a minimum by integer keys in full groups | 0.96 to 1.00, but timed together with a change to the fits. Not kept. |
| Huge pages | 0.95 on `continent` and `peak`. [They stay off](allocator.md). |

**My wrong guess** was that instructions could be halved function by function. The second round of that took off 3%. Outside the gate no function has over 6% of them.

## What stands in the way

The floor for this design is about 0.55 of 6efb6e8f, by my estimate from the counts: a gate of 15,000 instructions, a fix of 12,000 and a frame of 400. On `peak` they are now 25,000, 17,000 and 600.

- **Averaging is nearly half of the fixes, and buys a fifth of the p95.** A second, lighter path for those would save about 7%, by count. Solving them together with the report's fix would fetch the track once. Neither was built.
- **Each report is weighed.** The gate is still a quarter of the instructions, and its cost follows the length of the fit's lists.
- **Memory.** Screening and fetching take an eighth of the time on `continent`, mostly in the prefetches themselves. A track is still 34 lines.
- **A cold start** tries every reply until one passes, against the first fits' long lists.

With a reflector at every site (30 s, 1,000 aircraft), fits take 6.7 s for 0.4, lanes 1.3 for 0.7, and tiles 1.0 for 0.5. So five sixths of that excess is the fits', and not the gate's.

## Two debts

**A new aircraft's first report** took 5.1 s at p95 on `ordinary-day`, for 0.6.0's 1.8. Three of 75 were late, all in one corner of the network, and two of them by just a new track's 5 s.
[Counting more of the clocks' variance](faint-faults.md#the-ellipse-en-route) had widened every ellipse there by 10 to 18%, which put them over that track's limit of 25 m for the lasting error.
With the old share again, the median ellipse is 2 to 5% wider than 0.6.0's, the p95 is 2.8 s, and Mode S delivery is 0.13 point higher. But that share is needed elsewhere.
The limit is for clocks that are still being learned. On settled ones the same report went out 5 s later, so it no longer holds there, and the p95 is 1.7 to 1.8 s. Two that appear in the thirteenth second still wait 3 to 4 s longer than with 0.6.0.

**Altitudes on `nation`** are in 99.76% of Mode S reports, for 99.79. From the 8th second to the 30th, the lanes' own reports lack 52, for 59. Slots that Mode A/C replies fill lack 213, for 169, and there are 13% more of those. That is not mended.
