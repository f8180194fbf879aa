# Fits on two nodes, and off the reports' way

**The problem.** Every node made every region's [fit](cheaper-fits.md), and the tick in which one was due waited for it. On four nodes `nation` spent 0.75 core of each on fits, and delivered 66 to 90% from a cold start.
A starved node fell silent for up to 21 s. With 10,000 stations and dense radio the fits took 12 cores on each node.

## The designs

| | everywhere (1a0ec223) | regions as units (not built) | shared results (chosen) |
|---|---|---|---|
| who makes a fit | every node | two or three | two |
| who has its input and its last result | every node | those | every node |
| a maker is lost | | the unit moves, with its state | the next by a hash makes it, from what it has |
| a maker is wrong | its node is outvoted | ballots | the two digests differ, and each node makes it itself |
| checkpoints and replay | | a hundred more stages | unchanged |

Lanes go by address, so every node needs every region's doubts in any design, and those are three quarters of a result. Units would save only the other quarter, and the intake of replies, which is an eighth of the calibrator's tick.
For that they would need placement, ballots, states and skips of their own. A fit is a pure function, so sharing its result is a cache, and cannot change a report.

Both built designs, with the same fit: six nodes, 1,000 stations and 3,000 aircraft, 40 s from a cold start, seeds 91 to 93. They ran side by side, on four cores each of a busy machine.

| | fits, cores | all, cores | delivered | median age |
|---|---|---|---|---|
| everywhere | 0.46, 0.49, 0.48 | 2.45, 2.44, 2.37 | 99.96% at least | 88, 98, 107 ms |
| shared | 0.18, 0.20, 0.18 | 2.13, 2.12, 2.01 | 99.96% at least | 87, 103, 115 ms |

**The clocks stay on every node,** for [the old reasons](calibration-everywhere.md): their table is as large as their input, and would put one more hop before each report.

## Overtime

A fixed delay must be long enough for the slowest machine, or ticks wait. So each node says up to which due time it has every fit, and the proposer writes the shortfall into the cut.
A node that lags vouches only for 200 ms past its last tick, since it may yet come to a fit that is due then.
At first the slowest node decided. One that hung could then keep every fit back for 24 s, while a site crept, so one node now gets only 2 s.

The overload drill (`faulty-sites`, seed 7102) leaves each node a half or a third of what it has just used. Each row is one run on a busy machine:

| | longest silence | reports over 1.5 s old |
|---|---|---|
| 74a4e00 | 21 s | 88 |
| A fit seven times cheaper | 1.4 s | 5 |
| Overtime of up to 8 s, fits at the ticks' priority (the machine was busier) | 4.7 s | 113 |
| Up to 24 s, and low priority (chosen) | under 1.5 s | 22, the oldest 1.66 s |
| 72c59f20, with other work on the engine and the cluster | 0.7 s | none, and every other promise was kept |

Fits of under 20 stations are left to the tick. With a job for each, four simulated overloads missed their limits, one by 90 ms, since the simulation charges for every job. Such a fit takes about a millisecond.

## 10,000 stations

The calibrator alone, on 14 s from a cold start with 32 million receptions a second. The figures are of the last 4 s.

| | cores, one copy of each fit | results, compressed | saved state | a save takes |
|---|---|---|---|---|
| At first | 12 | 35 MB/s | 196 MB | 470 to 580 ms |
| A rim of 120 at most; 12 fits at once for 32; AVX2 in two loops; findings encoded once | 1.8 | 7 MB/s | 100 MB | 218 ms |
| A rim of 170; a buffer of the right size (chosen) | 2.7 | 9 MB/s | 121 MB | 114 ms |

On 30 s of `nation`, seed 8302, from a cold start. Each row but the first two has the rim of 120 unless it says otherwise.

| | fits, CPU s | horizontal p95 | with a height | Mode A/C delivered |
|---|---|---|---|---|
| 0.4.0 | | 7.0 m | 99.92% | 97.89% |
| No bound on the rim | 24 | 7.2 m | 99.08% | 97.44% |
| A rim of 120 | 13 to 16 | 7.4 m | 98.50% | 97.52% |
| A fix is gated by the region with most of its stations, not the median by number | 13 | 7.5 m | 99.31% | 97.72% |
| That, and 2 s between fits (245d57c6; lost) | 12 | 7.7 m | 98.88% | 97.24% |
| That, and faint faults and steps wait (the same commit; lost) | 11 | 7.7 m | 98.84% | 97.43% |
| **A rim of 170, and the commonest region** | 15 | 7.3 m | 99.14% | 97.89% |

The fourth and last rows also have some minutes of other changes to the engine. AVX2, which is in the last four, gave 6 to 16% side by side.

Regions of 250 stations gained nothing: 20.1 s for 18.4 on `nation`, and 1.11 for 1.16 at the peak, each pair side by side.

**Wrong guess.** I took the many fits of `nation` for a matter of pace. But at first one in ten drops its evidence for a step of 20 m or more in a beacon path, though the simulator lists no fault.
In 100 s of seed 81 all 16 came in the first 25 s, so the clocks were probably still settling. Each leaves its region at the pace of 8 s for three minutes, and one copy of the fits then takes 0.3 core.

**A slower pace where a dozen hear each reply.** Faint echoes keep some station of such a region leaning, so it never reached the calm pace. With 16 s for 8, and 3 s at least unless the replies grow by half,
90 s of `nation-attacked` (seed 71) took 165 fits and 23 CPU seconds, for about 240 and 34. On ten flights of 220 stations with 14 to 40 hearing each reply and twelve mid-run faults each (seeds 201 to 210, 130 s),
neither pace gave a wrong report, and both delivered over 99.9%. The mean 3-D p95 rose from 28.5 to 29.2 m.

## The findings in checkpoints

On a live cluster a voter copied and hashed the calibrator's whole state on its own thread, every 4 s. Each region's findings are now a blob of their own, which checkpoints share and only the writer joins.
On `bench/scenarios/quiet-giant.toml` (seed 83, 40 s, four nodes), that and fewer fits at once on a node took a voter from 2.6 to 1.8 GB.

`wam solve` delivers 99.98% of that run. The cluster delivered 72% before and 93% after, since it put traffic off. But it had six and then eight cores that other work shared, so that says little.
**10,000 stations have not been shown to hold on a live cluster.**
