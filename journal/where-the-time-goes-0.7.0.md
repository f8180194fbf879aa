# Where the time goes in 0.7.0

The main job at full size. The method, and every run, are in [the target](the-target-in-0.7.0.md). [24 machines](twelve-and-24-machines.md) have a table of their own.

The tables are of `nation-attacked` at the far centre, from 40 to 88 s, when two machines of 4 cores do everything. With two, "90%" is the last.
*Newer* is run L, of 29fee279, on processors with AVX-512 and busy hosts. *Older* is run J, of 975908ef, on Zen 3. They differ in seed too, and the fits of L's are [unusually dear](bugs/fits-go-astray-after-spoofing.md).
Earlier tables are in this file's history.

## Beside the limit

| | newer | older | limit | how the limit is counted |
|---|---|---|---|---|
| seal to published, ms: typical; slowest 1% | 69; 153 | 140; 529 | 11 | Two syncs of 2 ms, five hops of 1 ms, and a tick's least work spread over the cores. |
| one copy of the engine, with its fits, cores | 1.66 | 1.86, shedding | 0.28 | Unit costs times what due reports need, on a faster processor than either. |
| the rest, ns a reception, both nodes together | 275 | 350 | 265 | That floor is for six machines, so two should need less. |

So the engine is six times its floor, and is the bottleneck. The rest is near its own.

## Each phase

The first and the last machine, in ms from the seal.

| phase | newer: typical | slowest 1% | older: typical | slowest 1% |
|---|---|---|---|---|
| uploads read | -6, 3 | -10, -4 | -5, 1 | -4, 1 |
| sealed | 4, 12 | 4, 14 | 4, 11 | 6, 12 |
| on two disks | 16, 33 | 29, 40 | 25, 37 | 27, 28 |
| cut decided | 19 | 27 | 25 | 25 |
| settled | 22, 23 | 34, 38 | 31, 34 | 33, 34 |
| calibrated | 27, 29 | 43, 61 | 41, 50 | 39, 54 |
| lanes done | 40, 48 | **61, 119** | 69, 106 | **72, 505** |
| tiles done | 57, 63 | 132, 158 | 119, 127 | 525, 529 |
| published | 69, 71 | 166, 171 | 140, 146 | 562, 568 |

## What the two machines did

| | newer | older |
|---|---|---|
| cores: lanes, tiles, calibrator and publisher; fits | 1.28, 1.20; 0.42, 0.41 | 1.53, 1.73; 0.20, 0.25 |
| the node's own thread, of which sending; stations' sockets; all else | 0.22, 0.04; 0.18; 0.19 | 0.27, 0.07; 0.21; 0.29 |
| cores of the machine: idle; stolen | 1.02, 1.19; 0.13, 0.04 | 0.62, 0.43; 0.08, 0.13 |
| time that the block log is writing, % | 8, 6 | 9, 10 |
| time with a job, % | 74, 63 | 82, 92 |
| with none, for lack of the next cut; the other's lanes; its tiles, % | 15, 14; 5, 19; 5, 3 | 1, 2; 15, 4; 1, 2 |
| lanes' share of the units' time, % | 65 | 70 |

| a report waits for, ms | newer: mean | slowest 1% | older: mean | slowest 1% |
|---|---|---|---|---|
| lanes, in this tick and earlier ones | 19 | 59 | 127 | 497 |
| tiles, the corridor's too | 11 | 15 | 16 | 17 |
| the cut, until it is settled | 23 | 21 | 16 | 0 |
| results and blocks on their way | 8 | 48 | 17 | 31 |
| calibration; the publisher | 7; 4 | 17; 5 | 7; 7 | 0; 9 |

## Why the last were last

The slower machine's lanes, in both. That machine was 72 and 79% of the critical path. The calibrator's save, which took up to 250 ms, now takes 7 to 11.

- On the newer machines no tick waited over 196 ms after the loss, and nothing was put off.
- On the older ones there was more work than cores. The tunnels and the kernel take 0.75 core. A sixth of the ticks put traffic off, and most of the long queues came with a burst of fits.

## What follows from it

1. **The fits after an attack** decide the worst 5 s wherever the machines hold the load. On one map they cost up to 35 points.
2. **The ramp** decides the oldest report. From 3 to 6 s ticks wait over 500 ms, mostly for tiles, while the Mode A/C tracks begin.
3. **Give the machines less to do.** [Mode S](fewer-fixes.md) and [Mode A/C](ears.md) lanes each became a fifth cheaper, and [tiles did not](tiles-per-pass.md). Those entries say what stands in the way.
