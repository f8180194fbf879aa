# Calibration's cost, and its stated errors

**Problem.** Every node runs calibration for the whole network, on one thread, so its cost does not fall as nodes are added.

## Doing less

Commit 1e9ef19 placed clocks every 300 ms, slowed the fits over all stations as they settle, and thinned the sample of
replies once stations had settled. Thinning saved a tenth of the stage, but cost 0.3 m in bad weather and some names, so
980d23e took it out, and placed clocks every 200 ms. Before and after both, on seeds 101 to 106:

| mean horizontal p95, and in the ellipse | before (7060ede) | after (980d23e) |
|---|---|---|
| `clock-faults` | 9.15 m, 95.1% | 9.10 m, 95.0% |
| `bad-weather` | 9.65 m, 96.8% | 9.62 m, 96.7% |
| `free-running` | 13.13 m, 93.3% | 13.45 m, 93.0% |
| faults named in time, seeds 101 to 120 | 843 of 899 | 843 of 899 |

So only hobby receivers paid, whose clocks stray further between two tables. Clocks are now placed every 100 ms where most of
them wander, which won back 0.14 m over ten seeds. Fitting biases every second again gained 0.1 m over five, and is not kept.

## Fetching ahead

At 2,200 stations most of the time went in cache misses, since the lanes empty the cache between two ticks. Records are now
fetched some receptions ahead, and a reply's entries in the fit of biases are found in one walk, and not by a search each.
The reports are the same. The machine was so busy that one program's time varied by a third, and I first took the gain for a
fifth. With both programs sharing one core, `calibration_bench` on 20 s of `continent` went from 57.4 to 49.9 ns a reception, and
from 56.6 to 49.3: 13%. With the later changes for accuracy, the stage is 10% cheaper than at 980d23e.

The profile is now flat. The largest piece left is planning the graph of cells anew whenever a bridge comes or goes.

## Honest ellipses

The 95% ellipse must hold the truth in 93% to 98% of reports. Hobby receivers fell under that, and heavy multipath came to
its upper edge.

| `free-running`, seeds 101 to 105 | worst | mean |
|---|---|---|
| at first | 91.5% | 93.0% |
| the estimate of wander changes half as fast | 91.9% | 93.2% |
| it rises a third faster (kept) | 92.2% | 93.5% |
| 40% of a filter's variance is common to a station's beacons (kept) | 93.3% | 94.5% |

The last is the real cause. A station's beacons were averaged as if their errors were independent, but the part that comes from
its oscillator's wander is the same on all.

| seeds 101 to 106 | `bad-weather`, highest | `free-running`, lowest |
|---|---|---|
| after the above | 97.98% | 93.3% |
| less allowance for placing the cell | 97.6% | 91.8% |
| **late echoes left out of a station's noise** | **97.5%** | **93.2%** |
| that, and more allowance for placing the cell | 97.5% | 94.1% |

The solver drops such echoes, so they should not have widened the ellipse. The last row looks best, but the unit test of the
clocks' own variances then found them twice too large, so it is not kept.

## The longest ticks

On `headroom` with twelve machines, one tick a second took 70 to 115 ms on every node at once, for the first 35 s. It was the regional solve, which
ordered the same sparse matrix afresh in each of its eight rounds. Ordering it once took the p99 of a tick from 21.9, 23.8 and 27.8 ms to 16.9, 16.0 and 21.5
(`calibration_bench`, 14 s of the continent with two misplaced beacons, pairs side by side on a busy machine). The longest tick stayed near 30 ms.
Spreading the rounds over ticks would remove the rest, but their state would then have to be saved in checkpoints. That was not built.

## The fit and the gate at 1,000 stations

On 22 s of `nation` from a cold start (seed 8201, 93 million receptions), `wam solve --threads 8` took 219 CPU seconds at 3c7bc8f2, and 54 at 5c9731b. It ran for 35 s, so it did not keep up.
That is one run each, on a busy machine. They delivered 99.62 and 99.64%.

In a flat profile the gate (`add_sizes`, `Doubts::expose`, `add_threat` and their small matrix products) has over a third, and `Weighing` about a fifth.
The gate weighs every threat for every fix, though 30 to 60 stations hear each reply there. [What the gate costs](gate-cost.md) has what was done about it.
