# Where the time goes in 0.6.0

The main job at full size, at 5040e8bf, before any of 0.7.0's work on speed.

**Method.** `bench/separate_machines.py`, 70 s from a cold start, with a connection for each station. The program had a first form of today's [tracing](tracing.md), and `bench/trace_table.py` made the tables.
Each row is one run, and export and replay were not checked. The machines are virtual, with 4 cores. Their single threads differed by up to 2.4 times, hosts took up to 1.8 cores from some, and their network costs more CPU than a real one.

## How far it gets

At 35 s the first voter froze for good. With two centres, 60 ms apart, the near centre froze with it. Seeds 10004 to 10006.

| load | machines | delivered, % | worst 5 s, % | age p50, p99, oldest, ms | acknowledged, % | largest node, GB |
|---|---|---|---|---|---|---|
| `nation`, 4.2M receptions/s | 3 | 83.2 | 39.6 | 393, 834, 1,221 | 11 | 1.3 |
| | 6 | 99.4 | 95.8 | 271, 556, 846 | 88 | 1.5 |
| | 12 | 99.7 | 98.8 | 174, 404, 660 | 100 | 1.2 |
| `headroom`, 10.8M/s | 12 | 65.7 | 37.7 | 368, 752, 1,274 | 12 | 1.9 |
| **`nation-attacked`, the target** | 2 × 3 | **no report** | 0 | | 3 | 6.0 |
| | 2 × 6 | 4.7 | 0 | 494, 1,195, 1,259 | 11 | 4.9 |
| the same, on other machines | 2 × 6 | no report | 0 | | 17 | 6.0 |

The target published nothing, so it has no phases to show. The tables below are of `nation`, which has the same traffic and no GNSS.

## Beside the limit

| `nation` | measured | limit | how the limit is counted |
|---|---|---|---|
| one copy of the engine, cores | 2.0; 4.4 in the first 10 s | 0.28 | Measured unit costs, times the counts that due reports need: 0.13 outside Mode A/C, and 0.14 within it, without the corridor's search. |
| all CPU on six machines, ns a reception | 2,890 | 460 | Three such copies, and 265 for sockets, cipher, sealing, three copies on disk and packing once. |
| seal to published on twelve, ms | 74; 274 in the slowest 1% | 11 | Two syncs of 2 ms, five hops of 1 ms, and a tick's least work spread over the cores. |

The unit costs come from a faster processor than those machines have, so the true distance is somewhat under six times.

## Each phase

From 10 to 35 s. A cell is when half of the machines, 90% and the last had finished, in ms from the seal.

| phase | six: typical tick | slowest 1% | twelve: typical tick | slowest 1% |
|---|---|---|---|---|
| uploads read | -5, 2, 2 | -6, -1, -1 | -3, 3, 17 | -2, 18, 19 |
| sealed | 3, 9, 9 | 2, 13, 13 | 2, 11, 22 | 4, 21, 24 |
| on two disks | 14, 32, 32 | 17, 36, 36 | 13, 33, 46 | 20, 39, 47 |
| cut decided | 15 | 16 | 12 | 12 |
| settled | 28, 33, 33 | 30, 37, 37 | 20, 27, 37 | 24, 32, 43 |
| acknowledged | 52, 75, 75 | 55, 75, 75 | 45, 69, 95 | 50, 79, 103 |
| calibrated | 31, 43, 43 | 34, 93, 93 | 23, 34, 51 | 27, 44, 74 |
| lanes done | 44, 73, 73 | 44, 494, 494 | 31, 46, 72 | 36, 90, 100 |
| tiles done | 72, 126, 126 | **173, 1,381, 1,381** | 57, 74, 104 | **109, 206, 236** |
| published | 101, 116, 116 | 402, 403, 403 | 86, 91, 91 | 224, 244, 244 |
| at the feed, by its own clock | 94, 103, 103 | 396, 398, 398 | 82, 87, 87 | 220, 246, 246 |

## What the machines did

| a node of the twelve | least to most |
|---|---|
| cores computing; runnable and not running | 0.4 to 1.2; 0.6 to 1.1 |
| cores of its own thread; of those, sending | 0.27 to 0.42; about 0.1 |
| cores idle; stolen | 0.6 to 1.6; 0.1 to 1.9 |
| time that the block log is writing | 10 to 59% |
| time with no job, for lack of others' lanes; of a cut | 19 to 43%; 0 to 9% |

Storage and consensus take about 25 ms, in slow ticks too, so they are not the limit.

## Why the last were last

| run | cause |
|---|---|
| `nation-attacked` | One thread. The calibrator fell 10 to 20 s behind, while 96% of the traffic was put off and up to half of the cores idled. Shedding took away the replies that time the stations, which made the calibrator dearer. |
| `nation` on 3 | More work than cores. Putting off 70% of the traffic saved little, since cost follows the aircraft. |
| `nation` on 6 and 12 | More work in one unit. On six, tiles are 358 of the slowest ticks' 400 ms, and the corridor's tile alone 208: its step takes 11 ms, and 72 when it saves. A machine that lost 1.8 cores was only 6% of the critical path. |
| `headroom` on 12 | Bursts in several tiles, again with saving. Nodes waited for others' lanes a quarter of the time, and a third of the cores idled while load was shed. |

## What follows from it

The machines were busy, so give them less to do: the engine's work must follow the reports that are due, and the cost of each tick and message must fall.
The tail is serial work in the calibrator and in a crowd's tile, so divide that. The collapse is a matter of coordination: shedding must make every stage cheaper.
