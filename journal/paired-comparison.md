# Judging a faster engine in pairs

**Problem.** A cheaper engine that withholds more passes nearly every test: most odd networks pass down to half of their reports. And nobody saw what mends cost, so each of three releases was 1.2 to 1.4 times dearer than the last.
A prototype that saved 2.6 times on Mode A/C also doubled the wait for a newcomer on other traffic, and no figure of ours showed it.

`bench/compare.py` gives cost and answers together, for two builds on the same inputs. [The manual](../docs/testing.md#comparing-two-builds) has the method.

## Choices

| question | options | choice |
|---|---|---|
| What is timed? | `wam solve` spends a quarter of the peak's CPU on reading text, and a minute of `nation` is 15 GB of it. | Sealed blocks, as a node has them. |
| Blocks depend on the build's routing and layout. | Make them again for each build, from text. Or have the harness seal each stored block anew, outside the timing. | The second. Every release must read old blocks anyway. |
| Which clock? | Wall time is spoilt by other work on the machine. The thread's CPU clock costs about 6 ms for each second of traffic, at three readings a unit. | The CPU clock. Its cost is in both builds, so it pulls a ratio towards 1. |
| Memory | `getrusage` gave 488 MB for every run: it counts the parent's pages from before the `exec`. | `VmHWM`, polled. |
| Tolerance | Twice the larger of two disturbed runs' changes would flag one sound figure in ten, and there are some 400. | Four times the root mean square of three, which is one in 70. It was fixed before any redesign was judged. |

CPU time is not free of the machine either: a core's speed changes with what its neighbours do. Equal bytes on the peak took 1.09 times as long some minutes later. `--side-by-side` runs both builds at once on one core.

## The waits of 0.6.0

The simulator learnt three kinds of rare aircraft for this. On `rare-aircraft`, seed 1, these are mean seconds from the first reply that five stations heard. One that is never shown counts as long as it replied, up to 60 s.

| | to a report | to one with both codes |
|---|---|---|
| a newcomer | 2.8 | 8.2 |
| a stranger with a known aircraft's code and level | 3.5 | 15.7 |
| a newcomer under one radar that passes every 8 to 12 s | **36.8** | 52.9 |
| an emergency in Mode S; in Mode A/C | 2.1; **11.8** | |

The two in bold were poor before any work on speed.

## The account, at 1f5ab17c

Against 0.6.0, on seed 1 of everything but `continent` and `headroom`: 392 figures are the same, 16 better, 6 in budget and **18 worse**. The work was steered by these same inputs.
Wrong reports, false targets, wrong codes and the waits of rare aircraft and emergencies are within their tolerances on every load. One odd draw, 2070010005, has one wrong report for none.

| worse | 0.6.0 | now | cause |
|---|---|---|---|
| Mode A/C reports with a height, %: `rare-aircraft`; `dense-radio`; `nation`; `nation-attacked` | 31.6; 22.8; 32.3; 31.5 | **19.9; 18.4**; 30.6; 30.6 | On `nation`, [fitting large regions by evidence](fits-by-evidence.md). The others are not traced, and their fits fell most. |
| Mode S reports with a height, %: `rare-aircraft`; `ordinary-day`; `nation-attacked`; the peak | 82.5; 67.9; 81.5; 87.1 | **78.7**; 66.8; 80.7; 86.5 | Likely the same. |
| Mode S reports with an altitude, %: `dense-radio`; `nation` | 99.62; 99.77 | 99.24; 99.72 | The first came with a27606cd. |
| A new Mode S aircraft's first report, p95, s: `dense-radio`; `gnss-attack` | 1.31; 0.75 | 1.42; 0.84 | Not traced. |
| Mode A/C reports with a squawk, %: `free-running`; odd networks | 95.2; 92.9 | 94.3; 92.4 | Not traced. |
| Really built networks: delivered en route; Mode S with an altitude; with a height; Mode A/C with a height, % | 75.7; 99.8; 32.4; 12.8 | 73.4; 98.0; 31.1; 9.9 | Likely [counting a site once](shared-sites.md), which mends wrong answers. There terminal delivery rose by 3.5 points, and Mode A/C's by 6.2. |

**Heights have no budget, so their loss is a debt.** It is to be paid before more speed is bought. No class has spent over 0.03 point of delivery beyond its tolerance on the loads, and no p95 has grown by over 7%.

The heights were [won back](faint-faults.md): the cause was clocks' wander that passed for faults, and not the rarer fits.

## The account on new inputs, at 9878b914

Seed 7, which steered no work, of everything but `headroom`: 406 figures are the same, 27 better, 15 in budget and **18 worse**. The odd networks have no wrong report, for three. None of these is traced yet.

| worse | 0.6.0 | now |
|---|---|---|
| **Wrong Mode A/C altitudes,** %: `nation-attacked`; `rare-aircraft` | 0; 0 | 0.025; 0.009 |
| **Wrong Mode A/C squawks,** %: `rare-aircraft` | 0 | 0.009 |
| Horizontal p95 on `dense-radio`, m, in five classes: Mode S; the corridor | 9.0; 8.0 | 11.2; 12.1 |
| **A new Mode S aircraft's first report,** p95, s: `ordinary-day` | 1.8 | 5.1 |
| A new Mode A/C aircraft's, s: `dense-radio` at p95; `dense-faults` at the median | 13.4; 1.7 | 14.5; 1.9 |
| Mode S reports with a height, %: `nation`; `nation-attacked`; `continent` | 85.9; 80.9; 86.5 | 84.8; 80.3; 86.3 |
| Mode S reports with an altitude, %: `nation`; `nation-attacked` | 99.79; 99.67 | 99.75; 99.63 |
| Mode A/C reports with a squawk on `free-running`; with an altitude in `formations`, % | 95.1; 60.7 | 93.0; 60.2 |

Three draws lose 10 to 17 points of delivery: 2070070068, 3070070042 and 3070070051. Of the budget of 0.3 point, Mode S has spent 0.12 in `formations`, and en route 0.16, beyond their tolerances.
One draw had no reception at all, which the scripts could not take at first.

## The account at 29fee279

Seed 54001, which steered no work, of everything but `headroom`, run once: 374 figures are the same, 60 better, 14 in budget and **18 worse**. None of these is traced, or judged again on another seed.

| worse | 0.6.0 | now | tolerance |
|---|---|---|---|
| **`rare-aircraft`: inaccurate reports; false reports; broken promises; misses** | 0 each | 1 each | 0 |
| **Inaccurate reports** on `ordinary-day` | 0 | 1 | 0 |
| **Odd networks: broken promises; misses.** The new miss is draw 2610010100. | 1; 1 | 2; 2 | 0 |
| **A newcomer's mean wait for a report with both codes,** s: `rare-aircraft` | 8.2 | 9.7 | 1.1 |
| **A new Mode S aircraft's first report,** median, s: really built networks | 6.1 | 6.7 | 0.2 |
| Mode A/C reports with an altitude, %: `dense-radio`; `rare-aircraft`; `three-corridors` | 82.9; 81.2; 84.5 | 78.1; 79.6; 83.5 | 3; 1.4; 0.2 |
| The same: `nation-attacked`; `free-running` | 84.0; 97.8 | 83.3; 97.1 | 0.6; 0.4 |
| Mode A/C reports with a squawk, %: `dense-radio`; `nation-attacked` | 84.7; 88.7 | 80.0; 87.7 | 1.8; 0.8 |
| Mode S reports with a height, %: really built networks | 28.9 | 27.0 | 0.9 |
| Mode S reports with an altitude, %: `free-running` | 99.96 | 99.93 | 0.02 |

Draws 2610010012 and 2610010142 have one more inaccurate report each. Four lose 6 to 12 points of delivery: 3610010003, 3610010009, 3610010038 and 3610010040.
In budget are the p95 of error on seven loads, by at most 7%, and delivery on `ordinary-day`: 0.16 point of Mode S, and 0.37 from the start, tolerance included.

| better, among others | 0.6.0 | now |
|---|---|---|
| Really built networks: inaccurate reports; misses | 18; 3 | 0; 0 |
| Delivered from the start, %: odd networks; really built ones | 70.2; 75.3 | 73.4; 79.1 |
| Mode A/C delivered, %: odd networks; really built ones; `dense-radio` | 71.6; 75.1; 94.8 | 76.4; 83.1; 96.0 |
| A new Mode A/C aircraft's first report, median, s: `dense-radio`; `three-corridors`; really built networks | 3.1; 3.3; 10.4 | 2.1; 2.1; 6.4 |

Chance would make about seven of 466 figures worse, and a count of one cannot tell a new fault from a rare old one. But Mode A/C's codes are rarer on five loads, which is no chance.
Some of that may be the earlier first reports, which come before the codes are known. The longer wait for both codes is a loss all the same. The wrong codes of seed 7 did not show here.

The false report on `rare-aircraft` is of 29fee279, before [evident tracks were narrowed](evident-tracks.md) for just such reports. That seed has not been run since.

## The account at the release

The engine of 67633cc7, on seed 7, of everything but `headroom`. **That seed steered much of the work,** and no new one was compared in full. 379 figures are the same, 58 better, 19 in budget and **10 worse**. None of these is traced.

| worse | 0.6.0 | now | tolerance |
|---|---|---|---|
| **`dense-radio`, p95 of error,** m: Mode S; terminal; corridor | 9.0; 8.6; 8.0 | 10.4; 10.2; 10.8 | 0.3; 0.2; 0.5 |
| **`formations`: delivered en route,** % | 80.9 | 79.1 | 0.5 |
| `dense-faults`: a new Mode A/C aircraft's first report, median, s | 1.72 | 1.88 | 0.05 |
| `continent`: Mode A/C id changes; reports with a height, % | 0; 41.8 | 4; 41.6 | 3.3; 0.2 |
| `three-corridors`: Mode A/C reports with an altitude, % | 81.3 | 80.2 | 0.5 |
| Mode S reports with an altitude, %: `nation`; `ordinary-day` | 99.79; 99.60 | 99.77; 99.56 | 0.02; 0.03 |

No load has more wrong reports, and no emergency waits longer. The odd networks have one inaccurate report for three, and deliver 1.3 points more, but draw 2070070095 falls from 97 to 63%.
[2,000 new draws](odd-misses.md) and [the accuracy runs](accuracy-0.7.0.md) are the comparisons on new seeds. No load here has weather, which [hid a fault](one-region-and-a-deep-low.md).
