# Where the time goes in 0.7.0

The main job at full size. The method, and every run, are in [the target](the-target-in-0.7.0.md). [24 machines](twelve-and-24-machines.md) have a table of their own.

The tables are of a81f41e2 on `nation-attacked`, seed 65001, from 40 to 88 s, when two machines of 4 cores do everything. With two, "90%" is the last. All have AVX-512.
*Steady* is run V, whose machines kept their speed. *Unsteady* is run T, where one took from 1.0 to 2.4 times as long as the other over the same work, changing within seconds.
Earlier tables are in this file's history.

## Beside the limit

| | steady | unsteady | limit | how the limit is counted |
|---|---|---|---|---|
| seal to published, ms: typical; slowest 1% | 53; 245 | 122; 770 | 11 | Two syncs of 2 ms, five hops of 1 ms, and a tick's least work spread over the cores. |
| one copy of the engine, with its fits, cores | 1.22 and 1.49 | 0.81 and 1.41, shedding | 0.28 | Unit costs times what due reports need, on a faster processor than these. |
| the rest, ns a reception, both nodes together | 300 | 430 | 265 | That floor is for six machines, so two should need less. |

So the engine is four to five times its floor, and is the bottleneck. The rest is near its own.

## Each phase

The first and the last machine, in ms from the seal.

| phase | steady: typical | slowest 1% | unsteady: typical | slowest 1% |
|---|---|---|---|---|
| uploads read | -6, -3 | -12, 5 | -7, -1 | -7, 20 |
| sealed | 2, 5 | 1, 12 | 3, 8 | 5, 34 |
| on two disks | 12, 13 | 25, 43 | 20, 26 | 38, 165 |
| cut decided | 15 | 23 | 21 | 27 |
| settled | 16, 18 | 27, 33 | 26, 28 | 46, 84 |
| calibrated | 20, 22 | 49, 67 | 30, 44 | 57, 249 |
| lanes done | 28, 32 | **81, 260** | 40, 89 | **75, 748** |
| tiles done | 41, 45 | 270, 273 | 102, 108 | 760, 780 |
| published | 53, 57 | 278, 279 | 123, 125 | 969, 974 |

## What the two machines did

The faster comes first.

| | steady | unsteady |
|---|---|---|
| cores: lanes, tiles, calibrator and publisher; fits | 1.13, 1.39; 0.09, 0.10 | 0.77, 1.36; 0.04, 0.05 |
| the node's own thread, of which sending; stations' sockets; all else | 0.24, 0.04; 0.20; 0.21 | 0.26, 0.04; 0.20; 0.19 |
| cores of the machine: idle; stolen | 1.58, 1.19; 0.02, 0.05 | 1.97, 0.96; 0.03, 0.13 |
| time that the block log is writing, % | 6, 6 | 5, 13 |
| time with a job, % | 53, 67 | 40, 77 |
| with none, for lack of the next cut; the other's lanes; its tiles, % | 28, 27; 16, 2; 3, 3 | 18, 19; 40, 2; 2, 2 |
| lanes' share of the units' time, % | 65 | 64 |

| a report waits for, ms | steady: mean | slowest 1% | unsteady: mean | slowest 1% |
|---|---|---|---|---|
| lanes, in this tick and earlier ones | 19 | 223 | 117 | 664 |
| tiles, the corridor's too | 10 | 30 | 17 | 164 |
| the cut, until it is settled | 17 | 0 | 16 | 0 |
| results and blocks on their way | 6 | 24 | 16 | 17 |
| calibration; the publisher | 5; 4 | 0; 6 | 13; 9 | 0; 6 |

## Why the last were last

The slower machine's lanes, in both. That machine was 79 and 92% of the critical path. A result needs two nodes, so with two left the faster cannot take work from the slower.

- On the steady machines no tick waited over 350 ms after the loss, and nothing was put off.
- In the unsteady run three ticks in five put traffic off, while the faster machine had two cores idle. The slower one's host took little time from it. It computed more slowly, most likely for want of memory bandwidth, which was not measured.

## What stands in the way

1. **Too little slack.** The tunnels and the kernel take 0.6 core, and the rest of a node 0.65. That leaves the engine about twice what it needs on a sound machine, and these vary by more than that.
   At its goal of 0.7 core it would have four times. [Lanes](lanes-on-avx2.md) and [tiles](the-tiles-first-seconds.md) have their profiles.
2. **A report can be [over 500 ms old at its tick](oldest-report.md),** so any queue of 250 ms misses the target.
3. **The rule for overload reopens too far** on a machine whose speed changes, so the queue swings between 100 and 800 ms, and little backlog is saved.
