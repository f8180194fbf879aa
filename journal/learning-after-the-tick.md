# A vast network's calibrator learns while the lanes work

**Problem.** On 24 machines, `five-nations` shed 44% of its ticks while 30% of the cores were idle. Each node's calibrator took 29 ms of a 50 ms tick by the clock, and 110 in the slowest 1%, before any lane could begin.
A report waited 30 ms for its own tick's calibration and 39 for earlier ones', besides [the saves](saving-aside.md).

## By stage

One copy on one thread of a very busy machine, from 10 to 15 s, in ms a second.

| lanes | tiles | fits | calibrator | publisher | dealing; routing |
|---|---|---|---|---|---|
| 2,820 | 1,230 | 610 | 590 | 170 | 140; 120 |

Three copies of the units are 13 cores, and 24 calibrators 14. The calibrator's first second takes 1.5 s.

| of the calibrator, % | | shared among threads |
|---|---|---|
| The regions of clocks | 37 | Before |
| The fit's sample, beside them | 13 | Before, as one job |
| Hearing the receptions | 12 | **Now,** as four jobs |
| Settling the beacons' cells | 4 | **Now** |
| Listing each piece's errors | 2 | **Now** |
| Adjusting, stitching, putting fits in force, and the rest | 32 | No |

Below 500 stations the new jobs stay on one thread, since waking a helper would cost more. With unlimited helpers, the serial part on `nation-attacked` went from about 54 to 45% of the calibrator. That is little.

## Designs

| | | |
|---|---|---|
| [Districts as units](clocks-on-threads.md#the-next-step-regions-as-units) | Would take two thirds off each node, or 9 of the 96 cores. | Not built. It needs sections in blocks, and a unit's placement, ballots and states. |
| Half the sample from busy stations | At most 15% of the calibrator, by its profile. | Not built. Their quiet neighbours would lose half of their partners. |
| Regions step every 200 ms | About 7%, likewise. | Not built. An attack would be seen later. |
| **A tick's context is what the ticks before have taught** | No CPU. A report waits only for what the calibrator is over a tick behind. | Built, beyond 2,000 stations. |

`Calibrator::step` then keeps its input, and a node has it learned in a second job as soon as the lanes have their context. Replay leaves that to the next step, with the same effect. A tick that edits the network learns at once.

**A failure while learning is the next tick's.** Its own may be published by then, and no cut can skip that. A calibrator that skips the next tick starts afresh, and never learns the one that crashed it.

**Why not from 500 stations.** On `nation-attacked` a report waits 5 to 8 ms for calibration. That is not worth hearing of a step in the clocks a tick later.

## The price, and what is not known

On `continent`, with ticks of 25 ms and together with [the narrower rim](fewer-rims.md), 30 figures are the same, two better, and the p95 en route is 7.5 m for 7.3. A cluster's ticks are 50 ms, so its table is older by twice as much, which was not scored.
**The gain in a cluster was not measured here.** Every node still calibrates every clock and loads every fit, and the calibrator must still keep up on average. At 5,000 stations it takes 0.5 to 0.6 core, of which a third is serial.
