# Finding a Mode A/C reply's source by its ears

**Problem.** After [the columns](mode-ac-columns.md) a lane still had two paths. [The sieve](sieve.md) placed each well-heard reply from nothing and then looked for its source.
All else was copied twice more, and every source of the code was asked about it. The aim was half of the cost, on sparse networks too.

**Choice.** One path, on one set of columns. A source is filed under four stations, its *ears*. A reception at an ear gives a send time, and one scan counts what fits it.
The sieve and its solver are gone. Nothing flows back from tiles or other lanes, so there is no new message, and no late unit can hold a lane up.

**Result. The aim was missed.** The Mode A/C half of the lanes alone, side by side with the last build on one core of a crowded machine with AVX-512, from about second 12:

| load | ratio | plots a second, before | after |
|---|---|---|---|
| `nation` | 0.81 | 20,720 | 18,588 |
| `continent` | 0.83 | 17,903 | 17,653 |
| `dense-radio` | 1.00 | 5,939 | 5,489 |
| `ordinary-day` | 0.90 | 2,718 | 2,571 |

Such ratios repeat within about 0.04, while the times themselves varied twofold. The first 5 s of `nation` took 0.86, and of `continent` 0.93, some steps before the last.

## Each change

Ratios to the start, each after the row above.

| change | `nation` | `continent` | `dense-radio` |
|---|---|---|---|
| Ears in place of the sieve and of signs. Bursts are views of the sorted columns. A source fills one cache line. | 1.01 | 0.90 | 1.20 |
| Columns filled four rows at a time, and a second ear required | 1.02 | 0.89 | 1.18 |
| One ear is enough, but a stray is no seed. In a long run the count stops 180 km after the seed. | 0.86 | 0.85 | 1.01 |
| Two failed searches end it. Leftovers are recalled only for late receptions. Calibration by vector code. | 0.78 | 0.78 | 0.94 |
| A throng's sources are first tried on the nearest stations. *Near* is four tolerances, not 3 km. A guess needs half of the votes where many can vote. | 0.73 | 0.79 | 0.88 |
| The mends below, for close neighbours | 0.78 | 0.82 | 0.93 |
| *Near* is 3 km again | 0.81 | 0.83 | 1.00 |

The limit on failed searches alone saved 6% on `nation`, and cost 72 plots a second, of which 54 were doubtful.

One code on many aircraft, each sending ten times a second, in ns a reception, on different cores and at different times. **Where seven stations hear each, the mends made it worse than before.**
Among more than three sources at an ear, a reply of under nine stations was never dropped at once. Every aircraft was still plotted. That is [mended](one-code.md).

| stations | aircraft | heard by | old | before the mends | now, on a busier machine |
|---|---|---|---|---|---|
| 100 | 250 | 7 | 370 | 140 | 770 |
| 1,600 | 4,000 | 7 | 410 | 380 | 1,410 |
| 400 | 4,000 | 7 | 1,070 | 650 | 2,700 |
| 400 | 1,000 | 25 | 170 | 70 | 70 |
| 400 | 3,000 | 25 | 760 | 130 | 420 |

Without the trial on the nearest stations the third and the last row spent the lane's budget, and lost most plots.

## What failed

| trial | result |
|---|---|
| My estimate of 200 ns for a served reply | It is about twice that. Under a common code most stations are some source's ear, so 95,000 replies took 274,000 scans. |
| A second ear must have heard the code | Garbling takes four receptions in ten, so one reply in six went to the blind search. |
| Plotting a source from the best reply of a tick, not the first | 3% fewer plots on `continent`, and larger ones. But the tiles learn of a wingman from the garbled replies too, and six tests failed. Only runs of nine go first. |
| A rest of 2.5 s en route, where the timing gives the height to 100 m | 24% fewer plots on `nation` and 5% on `continent`, but only 4% of the lanes. `dense-radio` lost 0.7 point of its 15.7 with a height; to 40 m, 0.2 point for 18%. It also leaves longer gaps in which a wingman's emergency could pass for a Mode S aircraft's. |
| Counting receptions where stations were meant | Thirty aircraft on one pulse looked like strangers to their own sources. In 24 such skies 8 reports were over 150 m off, for none. With stations counted, and a budget of 100 for 80, there are none, and 19,914 reports for 19,808. |
| *Near* as four tolerances | A stranger on a known code waited 18 s for its codes, for 14.5, and 1.5 points fewer reports had a squawk. At 3 km it waits 14.4 to 16.2. |
| Taking the first guess that one station bears out | In a regular grid six stations in a line gave plots 10 km off. The sieve had hidden that. |
| Plotting the part of a neighbour's reply that fits a source | An id hopped in a known sky. Such a plot is now solved again with all that fits it. |

## The account

Seed 7, with *near* as four tolerances. The old lanes ran in a build that had the same tiles, and a few other changes. Ranges are of four slightly disturbed runs.

| | old lanes | new |
|---|---|---|
| Mode A/C delivered, %: `rare-aircraft` | 97.00 to 97.21 | 97.13 to 97.25 |
| `dense-radio`, whose noise is 0.3 | 96.14 | 95.80 |
| `peak` | 99.66 | 99.79 |
| the wait, s: a newcomer | 2.33 to 2.45 | 2.34 to 2.44 |
| a stranger on a known code | 3.13 to 3.43 | 3.13 to 3.31 |
| under one slow radar | 36.8 to 38.3 | 36.9 to 37.9 |
| a Mode A/C emergency | 12.4 to 12.9 | 12.6 to 13.0 |

At 3 km, with some later changes elsewhere, `dense-radio` delivers 96.15 and `peak` 99.79. In three runs of `rare-aircraft` a newcomer waits 2.31 to 2.47 s, a stranger 3.05 to 3.13,
one under a slow radar 37.0 to 38.1, and an emergency 12.7 to 13.1. **Fewer of its reports have a squawk:** 75.4 to 76.3%, for 76.2 to 77.5. That cause was not found.
It has up to three reports of a second target in a run, with the old lanes as with the new.
Earlier steps were within the noise on `nation`, on four more seeds of `ordinary-day`, and on 200 odd networks. They lost 0.7 point of Mode A/C on the 66 really built ones, which is their tolerance.
One of those, with one aircraft under shared sites, fell from 89% to 74%, and the cause was not found.

One test held 14 skies of an emergency beside a wingman to limits that the old lanes break in one sky of ten. In five sets of 160 skies, 80 to 150 m apart:

| | old lanes | new |
|---|---|---|
| skies that show it in under 14 reports | 20, 9, 14, 22, 14 | 15, 13, 13, 22, 9 |
| reports of it 100 m off or more | 8, 9, 11, 6, 8 | 10, 8, 10, 3, 5 |

The test now runs the first set, and holds it to the old lanes' worst. Closer skies keep their limits, 20 times each.

## What stands in the way

Shares of dealing and the Mode A/C lanes on `nation`. The floors are estimates, for a core that is not shared.

| | each second | share, % | ns each | floor |
|---|---|---|---|---|
| decoding, both modes | 4.1 million | 12 | 8 | 3 |
| calibrating, waiting, sorting and lining up | 3.3 million | 17 | 14 | 8 |
| ears and their scans | 95,000 replies | 25 | 700 | 200 |
| plots | 18,000 | 20 | 2,900 | 1,200 |
| the blind search | 20,000 | 13 | 1,700 | 500 |
| leftovers | 750,000 | 7 | 25 | 10 |

No function has a tenth. A lane's step reads about 65 kB that the cache has lost, so vector code gains little: calibration takes a quarter of the instructions, and three quarters of the time.

Only looking at fewer replies would halve it, and every way to do that hides a stranger for a while. Telling lanes which sources are Mode S aircraft would not: resting *all* of them gave the 4% above.
