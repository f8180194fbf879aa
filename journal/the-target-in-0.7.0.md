# The target on separate machines, in 0.7.0

**Question.** Does `nation-attacked` still collapse at two centres of three and of six 4-core machines, and what does a report wait for now?
One machine cannot say. The collapse needed slow, uneven machines, and the nodes of two centres of six take 48 cores, without their senders.

**Method.** `bench/separate_machines.py`, 90 s from a cold start, with a connection for each station. Four senders play a tape, and stand with the feed at the near centre. The far one is 60 ms away.
At 35 s, during the spoofing, the near centre and the far one's first voter freeze for good. Every run that was made is listed. The machines are virtual, and their network runs through tunnels, which take about 0.7 of a node's 4 cores.
Delivery and ages leave out the first 10 s, as the scorer does. Ages are by the feed's clock, which differed from the nodes' by up to some tens of milliseconds.

## The runs

The target is 99% in the worst 5 s, no report over 750 ms old, and every reception acknowledged. No run had a false report.

| commit, seed | machines a centre | delivered, % | worst 5 s, % | age p50, p99, oldest, ms | acknowledged, % | cores and GB of the busier survivor |
|---|---|---|---|---|---|---|
| [5040e8bf](where-the-time-goes-0.6.0.md) | 3; 6 | none; 4.7 | 0 | | 3; 11 | 6.0 GB |
| e46e4561, 20101: the ramp, and the sample kept | 3 | 97.56 | 79.5 | 404, 763, 1,113 | 49 | 2.6, 1.5 |
| | 6 | 97.92 | 88.2 | 273, 685, 1,275 | 97 | 2.4, 1.4 |
| 29116c7c, 20102: one rule, and ticks of 50 ms | 3 | 99.54 | 97.6 | 306, 719, 994 | 91 | 2.6, 1.6 |
| | 6 | 99.79 | **99.2** | 177, 385, **736** | **100** | 2.1, 1.4 |
| dba49661, 20103 | 3, run A | 99.70 | 98.8 | 341, 624, 1,060 | **100** | 2.4, 1.7 |
| | 3, run B | 97.94 | 76.1 | 341, 823, 2,684 | 96 | 2.6, 1.8 |
| | 3, run C | 99.62 | 98.7 | 269, 594, 895 | **100** | 2.3, 1.7 |
| | 6 | 99.68 | 98.9 | 211, 423, **712** | **100** | 1.8, 1.5 |
| `wam solve`, seconds 10 to 28 of that seed | | | 99.0 | | | |
| afae16f1, 42001: cheaper lanes, late tiles | 3, run D | 99.63 | 98.7 | 236, 500, 832 | **100** | 1.8, 1.2 |
| | 3, run E | 99.41 | 96.9 | 233, 706, 1,427 | **100** | 1.8, 1.2 |
| 9878b914, 43001, on older processors | 3, run F | 99.18 | 97.0 | 355, 779, 1,118 | 82 | 2.6, 1.2 |
| | 3, run G | 98.84 | 96.9 | 361, 818, 1,049 | 66 | 2.7, 1.2 |
| | 3, run H | 99.20 | 97.7 | 368, 806, 1,112 | 87 | 2.7, 1.2 |
| e3e6aab4, 53001, on Zen 3: a shorter ramp | 3, run I | 98.93 | 94.3 | 350, 811, 1,217 | 92 | 2.6, 1.2 |
| 975908ef, on the same machines: what is put off is saved | 3, run J | 99.45 | 98.2 | 303, 779, 1,162 | 99.0 | 2.7, 1.2 |
| 29fee279, 55001, with AVX-512 on busy hosts | 3, run K | 99.26 | 94.5 | 228, 528, 866 | **100** | 2.3, 1.3 |
| | 3, run L | 99.69 | **99.1** | 199, 447, 826 | **100** | 2.3, 1.3 |
| | 3, run M | 99.07 | 90.4 | 196, 649, 1,174 | 99.99 | not read |
| | 6 | 91.90 | 64.8 | 255, 747, 1,043 | 99.4 | 2.2, 1.2 |
| 1e0d5d41, 55001: beacons after spoofing | 3, run N | 99.78 | **99.2** | 231, 569, 1,034 | **100** | 2.1, 1.2 |
| | 3, run O, with the far centre lost | 99.73 | **99.1** | 212, 584, 1,160 | **100** | 2.1, 1.2 |
| c03c3433, 63001, on slow and busy hosts: an even ramp | 3, run P | 99.38 | 98.2 | 363, 777, 1,159 | 92 | 2.5, 1.2 |
| | 3, run Q | 98.90 | 95.5 | 408, 842, 1,562 | 84 | 2.3, 1.2 |
| | 6, run R | 99.70 | 98.7 | 276, 633, 1,105 | **100** | 2.2, 1.2 |
| a81f41e2, 65001: the release's three runs | 3, run S | 95.18 | 76.9 | 358, 889, 1,282 | 76 | 2.3, 1.2 |
| | 3, run T | 93.75 | 75.3 | 259, 962, 1,791 | 72 | 2.1, 1.1 |
| | 3, run U | 98.31 | 94.0 | 368, 828, 1,110 | 83 | 2.3, 1.1 |
| and two more | 3, run V, with the far centre lost | 99.80 | **99.2** | 169, 436, 780 | **100** | 2.2, 1.2 |
| | 6, run W | 99.80 | **99.2** | 252, 630, 1,044 | **100** | 1.9, 1.1 |

**The collapse has ended, and the target is not met.** Run B broke a promise, with 1,017 late reports: [a third copy was seconds behind](bugs/third-copy-seconds-behind.md) as the voter was lost.

In run E the host took 1.4 cores from a survivor for the 6 s after the loss. Runs F to H were on Zen 3, with no AVX-512, and had [too few cores](where-the-time-goes-0.7.0.md). What they put off stayed with the senders. None of D to H had a late report.

In runs K to M the survivors put nothing off after the ramp. **What K and M lost, and most likely the run on six, is the engine's doing:** on that map [the fits go astray](bugs/fits-go-astray-after-spoofing.md) some 12 s after the spoofing ends.
Run L had one Mode A/C report over 150 m off. Of its 279 reports over 750 ms old, 277 came in the ramp and two just before the loss. Run M's all came in its last 3 s, where a sender may have stalled: hosts took up to 3.6 of a sender's 6 cores in these runs.
On six, hosts also took up to 1.8 cores from a surviving voter. A first try on six is void: two nodes of run M still held their ports, so the far centre never served. Two small changes followed 29fee279, and have not been run here.

Runs N and O show that map mended. Their ticks waited 570 to 650 ms in the ramp, and up to 410 later, as a host took a core or at the loss.
In run R the ramp's oldest report was 777 ms. Hosts took 2.1 and 2.4 of the 4 cores from a near node in P and Q, so both centres were overloaded before the loss. In P one survivor computed in 0.89 core what took the other 1.59.
**Run Q broke a promise:** six reports were up to 1,562 ms old, at the loss. The far centre's ticks then took 700 ms. The feed's trace was not kept.

Three runs of d07d8165 on that map had no loss, and [compared settings of the heap](allocator.md#at-full-size). Their worst 5 s were 99.2, 99.4 and 99.5%, and their oldest reports 971, 744 and 933 ms. Hosts took over a core from some node in the first and the last.

**The release misses the target in all three of its runs, and run T broke a promise,** with [98 late reports](bugs/late-at-a-change-of-centre.md). In each, one survivor was much slower than the other.
In S and U its host took 0.8 core from it. In T it [took up to 2.4 times as long](where-the-time-goes-0.7.0.md) as the other over the same work. Hosts also took 3.0 to 5.6 of the 8 cores from a sender in each, so the senders were not sound either.
Run V was made after those, to tell the build from the machines. It lost the far centre, because the near machines had been steadier, so its reports are spared 60 ms and it is no run of the target. Five of them were over 750 ms old, and 36 more in the first 10 s, up to 1,007 ms.
No earlier build ran on the machines of S to U. So it is not known whether [shedding sooner](standing-queue.md) helped there, or is part of why so little was acknowledged.
In run W a host took 1.8 cores from a surviving voter. Export then gave 380,120,738 receptions, as many as were sent, and replay gave what was published. Neither was checked after S to V.
One change to the engine followed a81f41e2. It touches only networks of 101 to 300 stations.

Before that, export and replay were checked three times, and replay gave what was published. After run M export gave 376,947,395 receptions, of which the senders' last counts had 376,945,331 acknowledged. After the run of 29116c7c on six machines, export gave the 385,122,943 receptions that were sent. After run H it gave 350.7 million, where the senders' last counts had 333.4 million acknowledged; only the counts were compared.

| the two survivors | seconds for a fixed loop on one thread | cores stolen by their hosts |
|---|---|---|
| A, C | 2.6, 1.5 | 0.03, 0.20; 0.04, 0.01 |
| B | 3.0, 3.1 | 0.08, 0.14 |
| D | 2.8, 1.6 | 0.32, 0.04 |
| E | 2.6, 2.0 | 0.01, 0.29 |
| F, H | 2.5, 3.2 | 0.08, 0.09; 0.16, 0.10 |
| G | 3.3, 3.7 | 0.10, 0.21 |
| I, J | 3.4, 4.4 | 0.10, 0.22; 0.08, 0.13 |
| K, L | 3.9, 5.0 | 0.01, 0.09; 0.15, 0.04 |
| N | 5.2, 4.8 | 0.33, 0.05 |
| O | 5.0, 4.4 | 0.18, 0.10 |
| P | 5.2, 4.3 | 0.26, 0.01 |
| Q | 5.6, 4.9 | 0.25, 0.52 |
| S, U | 5.0, 4.7 | 0.76, 0.05; 0.83, 0.01 |
| T | 2.8, 5.2 | 0.03, 0.13 |
| V | 5.4, 2.7 | 0.04, 0.02 |

Senders were not always sound. In the four runs of dba49661 hosts took 1.2 to 4.3 of the 6 cores from two of them, though each handed everything over. In the first run on six, one stalled, which cost 12 points for 9 s.

## Other loads, at one centre

One run each of afae16f1, seed 42001, on the machines of runs D and E. The first voter freezes at 35 s. Neither export, replay nor `wam solve` was compared, and *held* takes three runs.

| load | machines | delivered, % | worst 5 s, % | age p50, p99, oldest, ms | ticks that put traffic off after 10 s | acknowledged, % | seal to published, ms: typical, p99 | most cores, GB |
|---|---|---|---|---|---|---|---|---|
| `nation` | 3 | 99.72 | 98.8 | 180, 374, 602 | none | 100 | 46, 96 | 1.6, 1.1 |
| `headroom` | 9 | 99.74 | 98.6 | 330, 659, 1,009 | 8% | 99.96 | 128, 412 | 2.1, 1.9 |

With 0.6.0, three machines gave 40% in the worst 5 s of `nation`, and twelve gave 38% of `headroom`.
On `headroom` hosts took 2 to 5 of the 32 cores, and about 10 idled while nodes waited a fifth of the time for each other's lanes. Results on their way to the voters were the largest part of the slowest ticks.

## Where the time went at dba49661

[Today's table](where-the-time-goes-0.7.0.md) is apart. This is run A, from 40 to 88 s, when two machines do everything. With two, "90%" is the last.

| | measured | limit | how the limit is counted |
|---|---|---|---|
| seal to published, ms: typical; slowest 1% | 124; 352 | 11 | Two syncs of 2 ms, five hops of 1 ms, and a tick's least work spread over the cores. |
| one copy of the engine, with its half of the fits, cores | 1.77 | 0.28 | Unit costs times what due reports need, on a faster processor. |
| the rest, ns a reception, both nodes together | 310 | 265 | That floor is for six machines, so two should need less. |

| phase, ms from the seal | typical tick: first, last | slowest 1% |
|---|---|---|
| uploads read | -2, 5 | -2, 1 |
| sealed | 8, 14 | 9, 14 |
| cut decided | 28 | 28 |
| on two disks | 31, 35 | 30, 37 |
| settled | 36, 40 | 38, 40 |
| acknowledged | 85, 89 | 86, 92 |
| calibrated | 45, 50 | 48, 61 |
| lanes done | 67, 81 | 78, 173 |
| tiles done | 98, 108 | **221, 345** |
| published | 125, 131 | 371, 372 |

| each of the two | |
|---|---|
| cores: lanes, tiles, calibrator and publisher; fits | 1.52, 1.52; 0.24, 0.25 |
| its own thread, of which sending; stations' sockets; all else | 0.27, 0.05; 0.19; 0.23 |
| cores of the machine: other programs and the kernel; idle | 0.65; 0.8 |
| computing threads that are runnable and wait for a core | 1.25, 1.47 |
| time that the block log is writing | 11%, 13% |
| time with no job, for lack of the other's lanes; its tiles; a cut | 15%, 9%; 4%; 3% |

| a report waits for, ms | mean | slowest 1% |
|---|---|---|
| the corridor's tile, in this tick and earlier ones | 33 | 202 |
| lanes | 42 | 84 |
| the cut | 29 | 0 |
| results and blocks on their way | 14 | 64 |
| calibration; the publisher | 9; 8 | 0; 14 |

**Why the last were last.** More work in one unit. The corridor's tile takes 15 ms of a 50 ms tick, 67 ms in one tick of 100, and shares three quarters full machines with the lanes. In run C the slowest ticks waited for the slower machine's lanes instead.

## What stood in the way then

1. **The engine's own delivery.** On this seed it gives 99.0% in the worst 5 s with no cluster at all. Mode A/C aircraft in the corridor are still being found at 12 to 20 s, and the cluster's ramp costs a further 0.1 to 0.3 point.
2. **The oldest report** is 145 to 310 ms too old. Bursts in the corridor's tile and in the lanes make queues of 350 ms. [Letting a crowd delay only itself](late-tiles.md) removes the first.
3. **Three machines have no slack.** A node that is a little short falls behind unnoticed while a backlog drains, as in run B. On these machines the engine still takes six times its floor, and lanes are two thirds of its units.
