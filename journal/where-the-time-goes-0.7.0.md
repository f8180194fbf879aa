# Where the time goes in 0.7.0

The main job at full size, after the work on [lanes](mode-ac-columns.md), [the gate](gate-across-faults.md), [the crowd's search](packed-search.md) and [late tiles](late-tiles.md).
The method, and every run, are in [the target](the-target-in-0.7.0.md).

The tables are of `nation-attacked` at the far centre, from 40 to 88 s, when two machines of 4 cores do everything. With two, "90%" is the last.
*Newer* is the first run of afae16f1, on processors with AVX-512. *Older* is the first of 9878b914, on Zen 3, where a fixed loop took 2.5 and 3.2 s for 2.8 and 1.6.
No build was run on both kinds, so the processor and the code between those commits are not told apart. Every stage is about 1.5 times dearer in the second, sockets too, which points to the processor.

## Beside the limit

| | newer | older | limit | how the limit is counted |
|---|---|---|---|---|
| seal to published, ms: typical; slowest 1% | 59; 201 | 157; 545 | 11 | Two syncs of 2 ms, five hops of 1 ms, and a tick's least work spread over the cores. |
| one copy of the engine, with its half of the fits, cores | 1.19 | 1.88, shedding | 0.28 | Unit costs times what due reports need, on a faster processor than either. |
| the rest, ns a reception, both nodes together | 240 | 360 | 265 | That floor is for six machines, so two should need less. |

So the engine is four to seven times its floor, and is the bottleneck. The rest is near its own.

## Each phase

The first and the last machine, in ms from the seal.

| phase | newer: typical | slowest 1% | older: typical | slowest 1% |
|---|---|---|---|---|
| uploads read | -5, -2 | -3, 2 | -4, 0 | 1, 3 |
| sealed | 2, 5 | 2, 7 | 4, 9 | 6, 18 |
| on two disks | 14, 16 | 37, 52 | 24, 30 | 49, 117 |
| cut decided | 17 | 36 | 25 | 35 |
| settled | 22, 23 | 70, 80 | 34, 39 | 66, 104 |
| calibrated | 26, 27 | 85, 96 | 46, 53 | 76, 120 |
| lanes done | 34, 38 | **98, 173** | 81, 118 | **165, 480** |
| tiles done | 47, 50 | 188, 200 | 132, 143 | 511, 527 |
| published | 59, 62 | 231, 239 | 157, 163 | 569, 575 |

## What the two machines did

| | newer | older |
|---|---|---|
| cores: lanes, tiles, calibrator and publisher; fits | 1.15, 1.01; 0.11, 0.10 | 1.67, 1.69; 0.19, 0.20 |
| the node's own thread, of which sending; stations' sockets; all else | 0.20, 0.04; 0.16; 0.16 | 0.26, 0.08; 0.21; 0.24 |
| cores of the machine: idle; stolen | 1.35, 1.81; 0.28, 0.03 | 0.58, 0.53; 0.08, 0.09 |
| time that the block log is writing, % | 11, 7 | 15, 14 |
| time with a job, % | 63, 48 | 89, 92 |
| with none, for lack of the next cut; the other's lanes; its tiles, % | 29, 33; 3, 14; 4, 5 | 1, 1; 8, 6; 1, 1 |
| lanes' share of the units' time, % | 70 | 72 |

| a report waits for, ms | newer: mean | slowest 1% | older: mean | slowest 1% |
|---|---|---|---|---|
| lanes, in this tick and earlier ones | 17 | 94 | 129 | 484 |
| tiles, the corridor's too | 9 | 16 | 16 | 25 |
| the cut, until it is settled | 23 | 40 | 16 | 0 |
| results and blocks on their way | 6 | 28 | 15 | 52 |
| calibration; the publisher | 5; 4 | 34; 10 | 8; 8 | 0; 9 |

## Why the last were last

The corridor's tile was 202 ms of the slowest ticks' wait, and is now under 20. What is left is lanes.

- On the newer machines it was the slower of the two, whose host also took some of its time. Six of the nine slowest ticks came within eight of a checkpoint, where the calibrator's save takes 25 to 250 ms on every node at once.
- On the older ones it was more work than cores. The tunnels and the kernel take 0.8 core, so the engine has about 2. A fifth of the ticks put traffic off, and no backlog was taken.

## What follows from it

1. **Give the machines less to do.** Lanes are seven tenths of the units. Their Mode S half mostly waits for memory, and 23% of its fixes are made only for what a frame carries. Three quarters of the Mode A/C bursts that remain after the sieve are garbled copies.
2. **The worst 5 s is the cold start** wherever the machines hold the load: the corridor's Mode A/C aircraft are still being found at 11 to 16 s. Half of the cores idle during the ramp, so it can be shorter.
3. **The oldest report** is its tick's wait plus up to 750 ms that it may have been on its way. On the newer machines no tick waited over 304 ms, and a report was still 832 ms old.
