# The cost of 0.7.0's first changes, against 0.6.0

eb104153, which is 0.6.0 with `stage_bench`, and b90407bf ran alternately, three times each, on an idle virtual machine of 32 cores. The seed, 31001, is new.
Each run was `stage_bench run` on eight loads at once, and then `bench/live_cluster.py --connections-per-station` on `nation` for 25 s and `peak-corridor` for 30.
`nation` and `nation-attacked` are 70 s long, `continent` 40, `headroom` 20 and the others 60. CPU is in ms for each second of traffic. Only the live runs were scored; [the paired comparison](paired-comparison.md) has the answers.

## The runs

Runs are in order. Ratios are of medians; a star marks a new median within the old range.

| load | first 10 s, old | new | ratio | later, old | new | ratio |
|---|---|---|---|---|---|---|
| nation | 5119, 6414, 4423 | 2985, 2396, 2036 | 0.47 | 2703, 2442, 2012 | 1694, 1573, 1241 | 0.64 |
| nation-attacked | 6577, 8023, 5405 | 2363, 2232, 1969 | 0.34 | 2957, 2857, 2399 | 1908, 1790, 1401 | 0.63 |
| headroom | 15553, 15351, 11676 | 8277, 8300, 6058 | 0.54 | 8053, 8420, 7872 | 5507, 4549, 3900 | 0.56 |
| dense-radio | 1824, 1956, 1580 | 997, 835, 832 | 0.46 | 959, 1135, 778 | 595, 585, 487 | 0.61 |
| continent | 3122, 3835, 2686 | 2888, 2478, 2140 | 0.79 | 2321, 2438, 1679 | 1900, 2145, 1439 | 0.82* |
| ordinary-day | 553, 536, 495 | 559, 445, 438 | 0.83 | 505, 621, 421 | 390, 339, 282 | 0.67 |
| peak | 370, 244, 222 | 319, 248, 226 | 1.02* | 200, 165, 144 | 219, 145, 130 | 0.88* |
| three-corridors | 487, 447, 425 | 487, 391, 414 | 0.93 | 495, 609, 429 | 512, 491, 431 | 0.99* |

| longest step, ms | p99, old | new | most, old | new |
|---|---|---|---|---|
| nation | 34.0, 32.7, 27.2 | 20.9, 19.4, 18.0 | 73, 71, 72 | 66, 63, 64 |
| nation-attacked | 51.6, 62.0, 42.3 | 33.1, 28.8, 24.3 | 499, 443, 441 | 110, 110, 112 |
| headroom | 25.9, 30.8, 24.5 | 28.3, 27.4, 24.0 | 82, 85, 82 | 91, 86, 86 |
| dense-radio | 44.1, 54.6, 38.0 | 30.7, 27.0, 26.1 | 91, 129, 89 | 110, 110, 105 |
| continent | 14.5, 16.0, 10.2 | 13.9, 15.3, 9.8 | 73, 73, 72 | 77, 75, 75 |
| ordinary-day | 9.4, 10.7, 8.4 | 4.1, 3.4, 2.7 | 11, 14, 10 | 6, 6, 5 |
| peak | 2.8, 2.4, 2.1 | 3.3, 2.4, 2.5 | 9, 8, 7 | 8, 8, 9 |
| three-corridors | 34.1, 46.5, 31.5 | 35.9, 33.0, 33.4 | 72, 99, 61 | 116, 113, 76 |

The new worst step is the publisher's on nation, nation-attacked, headroom and continent, and a tile's on dense-radio and three-corridors.

| later, by stage, old -> new (run 3, the quietest pair) | deal | calibrator | fits | lanes | routing | tiles | publisher | save |
|---|---|---|---|---|---|---|---|---|
| nation | 35, 35 | 32, 33 | 379, 80 | 835, 661 | 29, 26 | 638, 357 | 34, 26 | 30, 23 |
| nation-attacked | 36, 35 | 160, 95 | 486, 98 | 903, 684 | 29, 27 | 705, 402 | 46, 35 | 34, 25 |
| headroom | 92, 82 | 104, 87 | 2413, 309 | 3076, 2348 | 72, 60 | 1884, 847 | 118, 78 | 113, 90 |
| dense-radio | 11, 12 | 10, 13 | 101, 23 | 225, 181 | 9, 9 | 399, 232 | 9, 8 | 14, 8 |
| continent | 26, 28 | 62, 59 | 284, 110 | 723, 689 | 31, 30 | 417, 406 | 87, 70 | 49, 48 |
| ordinary-day | 6, 6 | 67, 26 | 65, 25 | 140, 117 | 4, 4 | 125, 90 | 7, 6 | 8, 7 |
| peak | 5, 6 | 6, 7 | 19, 6 | 66, 65 | 2, 2 | 34, 35 | 6, 5 | 4, 4 |
| three-corridors | 5, 5 | 6, 7 | 22, 8 | 58, 62 | 4, 5 | 302, 310 | 25, 25 | 7, 7 |

| live | cores | largest node, MB | delivered, % | worst 5 s, % | median age, ms | oldest, ms |
|---|---|---|---|---|---|---|
| nation, 4 nodes, old | 6.94, 15.88, 15.57 | 1506, 1588, 1578 | 98.06, 99.66, 99.61 | 94.37, 99.19, 99.19 | 262, 110, 94 | 899, 534, 472 |
| new | 8.92, 6.60, 7.39 | 1217, 1132, 1190 | 99.57, 99.63, 99.59 | 99.09, 99.19, 99.15 | 137, 105, 111 | 439, 578, 573 |
| peak-corridor, 3 nodes, old | 1.99, 1.88, 1.79 | 273, 277, 268 | 99.63, 99.62, 99.57 | 99.26, 99.03, 99.30 | 81, 80, 80 | 350, 324, 280 |
| new | 1.82, 1.25, 1.61 | 259, 262, 263 | 99.51, 99.52, 99.67 | 99.07, 99.13, 99.17 | 82, 78, 80 | 283, 343, 294 |

All twelve live runs exited 0, with no broken promise.

The host was contended at first, and the machine got faster throughout. The old build ran first in each pair, so **the ratios flatter the new one somewhat.**
Live cores are CPU over the time until everything is acknowledged. The old 6.94 is of the contended run, which probably shed load and played on for longer.

## Beside the targets

**None is met.**

| | now | target |
|---|---|---|
| `nation`; `nation-attacked`; `headroom` | 0.64; 0.63; 0.56 | 0.33 |
| the first 10 s of `nation`; of `nation-attacked` | 0.47; 0.34 | 0.3 |
| `dense-radio`; `continent`; `ordinary-day` | 0.61; 0.82; 0.67 | 0.5 |
| the peak; `three-corridors` | no gain beyond the noise | 0.6 |
| longest step on `nation-attacked`, ms: p99; most | 29; 110 | 10; 50 |
| live `nation`; the live peak | 0.47; 0.86 | 0.35; 0.55 |
| largest node on `nation`, GB | 1.2 | 0.8 |

Fits fell to a fifth, and tiles to a little over half. Lanes fell by only a fifth, and are now half of the engine. They still deal, sort and screen every reception one by one, so that is next:
deal Mode S by frame, and [tell lanes which senders are served](sieve.md). The longest step is now the publisher's, which is not traced.

## The second timing: 9878b914

The method is the same, with seed 44001. `nation` and `nation-attacked` are 60 s long and `continent` 30, and each run also has `continent` live on 24 nodes for 20 s.

| load | first 10 s, old | new | ratio | later, old | new | ratio |
|---|---|---|---|---|---|---|
| nation | 5388, 6030, 5747 | 2806, 2806, 2240 | 0.49 | 2222, 2506, 2166 | 1558, 1298, 1286 | 0.58 |
| nation-attacked | 5573, 6486, 6632 | 2551, 2584, 2225 | 0.39 | 3042, 3458, 2996 | 1713, 1468, 1488 | 0.49 |
| headroom | 11946, 12881, 12483 | 8368, 7002, 6633 | 0.56 | 7140, 9607, 7208 | 4158, 4120, 3709 | 0.57 |
| dense-radio | 1624, 2075, 1985 | 1076, 1179, 870 | 0.54 | 736, 829, 844 | 595, 562, 477 | 0.68 |
| continent | 2585, 3092, 3495 | 2617, 2672, 2059 | 0.85* | 1694, 1948, 1894 | 1773, 1486, 1274 | 0.78 |
| ordinary-day | 458, 668, 501 | 557, 544, 382 | 1.09* | 420, 533, 471 | 323, 346, 324 | 0.69 |
| peak | 216, 245, 247 | 282, 279, 189 | 1.14 | 137, 198, 173 | 159, 181, 112 | 0.92* |
| three-corridors | 436, 534, 578 | 544, 523, 381 | 0.98* | 451, 495, 571 | 418, 448, 341 | 0.84 |

| longest step, ms | p99, old | new | most, old | new |
|---|---|---|---|---|
| nation | 29.7, 37.5, 28.3 | 17.0, 14.0, 14.9 | 73, 76, 73 | 75, 45, 47 |
| nation-attacked | 46.5, 54.6, 52.1 | 27.3, 21.2, 23.7 | 361, 829, 660 | 121, 165, 120 |
| headroom | 28.1, 36.6, 29.6 | 27.1, 26.4, 19.6 | 126, 128, 129 | 40, 40, 39 |
| dense-radio | 23.3, 30.6, 27.2 | 15.2, 16.2, 14.8 | 35, 54, 37 | 24, 29, 41 |
| continent | 11.3, 16.1, 14.2 | 19.4, 16.3, 15.8 | 81, 80, 81 | 33, 29, 34 |
| ordinary-day | 9.0, 11.4, 9.4 | 4.1, 3.9, 6.0 | 12, 14, 12 | 11, 8, 13 |
| peak | 1.4, 1.8, 1.6 | 2.0, 2.1, 1.5 | 3, 4, 3 | 6, 6, 4 |
| three-corridors | 26.9, 29.6, 37.4 | 25.9, 25.0, 18.2 | 61, 78, 80 | 54, 67, 47 |

The new worst step is a tile's, except on peak (saving the calibrator), and once each on continent and ordinary-day (the calibrator).

| later, by stage, old -> new (run 3, the quietest pair) | deal | calibrator | fits | lanes | routing | tiles | publisher | save |
|---|---|---|---|---|---|---|---|---|
| nation | 34, 32 | 31, 34 | 516, 116 | 788, 706 | 27, 24 | 703, 329 | 34, 26 | 33, 19 |
| nation-attacked | 35, 34 | 157, 100 | 1061, 123 | 868, 761 | 29, 26 | 762, 389 | 47, 31 | 38, 23 |
| headroom | 81, 72 | 95, 90 | 2651, 240 | 2648, 2431 | 65, 53 | 1455, 681 | 108, 72 | 105, 71 |
| dense-radio | 12, 12 | 12, 15 | 115, 19 | 243, 195 | 12, 9 | 422, 208 | 12, 10 | 15, 8 |
| continent | 30, 26 | 72, 61 | 335, 92 | 824, 590 | 35, 29 | 446, 361 | 102, 72 | 51, 43 |
| ordinary-day | 7, 9 | 73, 34 | 96, 37 | 169, 140 | 6, 6 | 102, 83 | 9, 8 | 9, 8 |
| peak | 6, 6 | 8, 7 | 27, 7 | 77, 51 | 3, 2 | 38, 29 | 8, 5 | 5, 4 |
| three-corridors | 6, 6 | 8, 7 | 29, 7 | 77, 55 | 6, 4 | 406, 230 | 32, 28 | 8, 5 |

| live | cores | largest node, MB | delivered, % | worst 5 s, % | median age, ms | oldest, ms | held, thousand receptions/s |
|---|---|---|---|---|---|---|---|
| nation, 4 nodes, old | 9.39, 6.41, 16.76 | 1641, 1341, 1612 | 99.52, 97.35, 99.62 | 99.21, 96.22, 99.31 | 292, 245, 94 | 810, 943, 590 | 1930, 1713, 4118 |
| new | 7.30, 7.65, 7.15 | 976, 1012, 1002 | 99.57, 99.63, 99.62 | 99.16, 99.27, 99.28 | 112, 114, 114 | 769, 359, 432 | 4115, 4114, 4107 |
| peak-corridor, 3 nodes, old | 1.98, 1.96, 1.53 | 268, 263, 264 | 99.90, 99.86, 99.86 | 99.76, 99.64, 99.66 | 94, 87, 85 | 328, 287, 258 | 141, 140, 140 |
| new | 1.24, 1.14, 1.00 | 238, 231, 235 | 99.92, 99.92, 99.92 | 99.78, 99.77, 99.81 | 105, 104, 102 | 289, 290, 296 | 140, 140, 141 |
| continent, 24 nodes, old | timed out, 12.04, 17.05 | -, 850, 947 | -, 10.72, 98.11 | -, 6.18, 96.71 | -, 620, 201 | -, 1316, 713 | -, 759, 1134 |
| new | 13.36, 15.85, 15.27 | 927, 836, 807 | 95.04, 98.71, 98.29 | 88.28, 97.18, 96.21 | 286, 193, 165 | 948, 578, 487 | 1088, 1366, 1434 |

Sixteen of the eighteen live runs exited 0 with no broken promise, all nine new ones among them. The old continent hit `timeout 100` in run 1, and broke `no_silence` in run 2 (exit 1). No stage_bench run failed.

Live ratios, new over old:
- nation: cores 0.43 in pair 3, the only pair of equal spans; largest node 0.62 (medians).
- peak-corridor: cores 0.58, largest node 0.89 (medians).
- continent: receptions a core-second (held over cores) 1.41 in pair 3, the only usable pair.

**How far to trust it.** The machine's host was contended in the first two old runs, which is when the old build failed on `continent` and fell behind on `nation`. The machine grew faster throughout, and the old build ran first in each pair.
The gains in fits and in the large loads' tiles show in every pair. Those in lanes do not: 0.90 in the quietest pair of `nation`, where runs that shared a core gave about 0.7, and [the paired comparison](paired-comparison.md), whose builds ran minutes apart, 0.47. That is not explained.
The peak's first 10 s, and the p99 of a step on `continent` and the peak, are worse than with 0.6.0. Neither build clearly keeps up with `continent` on 24 nodes of one machine.

## The third timing: 29fee279

Seed 54001, with the lengths of the first timing, on processors with AVX-512. **There are two pairs, not three, and no live `nation` or `continent`:** the time set aside ran out.
Each load had two cores to itself, and `peak-corridor` ran live meanwhile on 16 others. [The answers on these inputs](paired-comparison.md#the-account-at-29fee279) were scored, apart from `headroom`'s. A median of two is their mean.

| load | first 10 s, old | new | ratio | later, old | new | ratio |
|---|---|---|---|---|---|---|
| nation | 4270, 5985 | 1785, 2673 | 0.43 | 1944, 2670 | 1095, 1457 | 0.55 |
| nation-attacked | 5872, 8415 | 1591, 2453 | 0.28 | 2509, 3465 | 1332, 1713 | 0.51 |
| headroom | 11931, 16771 | 5520, 8003 | 0.47 | 6824, 9448 | 3474, 4346 | 0.48 |
| dense-radio | 1581, 2289 | 641, 940 | 0.41 | 746, 1073 | 386, 548 | 0.51 |
| continent | 3013, 4119 | 1786, 2701 | 0.63 | 1628, 2366 | 1067, 1512 | 0.65 |
| ordinary-day | 493, 671 | 347, 482 | 0.71 | 481, 606 | 209, 318 | 0.48 |
| peak | 301, 428 | 180, 242 | 0.58 | 153, 224 | 101, 154 | 0.68 |
| three-corridors | 488, 688 | 321, 481 | 0.68 | 484, 652 | 294, 439 | 0.65 |

| longest step, ms | p99, old | new | most, old | new |
|---|---|---|---|---|
| nation | 23.8, 31.4 | 9.8, 12.9 | 62, 63 | 17, 23 |
| nation-attacked | 34.4, 54.2 | 12.8, 18.5 | 379, 814 | 75, 79 |
| headroom | 24.9, 38.1 | 16.0, 21.5 | 113, 114 | 41, 41 |
| dense-radio | 30.4, 43.5 | 12.6, 18.5 | 77, 101 | 34, 38 |
| continent | 11.8, 15.3 | 10.0, 14.0 | 71, 74 | 18, 25 |
| ordinary-day | 11.0, 12.4 | 2.6, 3.9 | 15, 16 | 6, 19 |
| peak | 1.5, 2.0 | 1.1, 1.5 | 8, 8 | 2, 6 |
| three-corridors | 24.5, 33.0 | 13.1, 20.4 | 52, 72 | 30, 49 |

The new worst step is the calibrator's on nation-attacked and continent, and a tile's on the others.

| later, by stage: old, new (pair 1) | deal | calibrator | fits | lanes | routing | tiles | publisher | save |
|---|---|---|---|---|---|---|---|---|
| nation | 35, 33 | 31, 36 | 390, 45 | 804, 658 | 27, 23 | 594, 260 | 33, 20 | 31, 21 |
| nation-attacked | 34, 34 | 151, 102 | 827, 166 | 814, 685 | 27, 23 | 581, 273 | 41, 24 | 34, 24 |
| headroom | 81, 79 | 91, 97 | 2366, 170 | 2550, 2238 | 66, 56 | 1472, 684 | 102, 59 | 96, 90 |
| dense-radio | 12, 12 | 10, 14 | 105, 6 | 213, 168 | 9, 8 | 372, 164 | 10, 6 | 14, 8 |
| continent | 27, 25 | 64, 61 | 262, 89 | 721, 450 | 30, 26 | 384, 316 | 90, 50 | 50, 51 |
| ordinary-day | 7, 6 | 84, 25 | 69, 11 | 177, 82 | 6, 4 | 120, 70 | 9, 5 | 9, 6 |
| peak | 6, 6 | 7, 7 | 24, 3 | 68, 46 | 2, 2 | 35, 29 | 7, 4 | 5, 4 |
| three-corridors | 5, 5 | 7, 7 | 12, 4 | 64, 48 | 4, 3 | 352, 214 | 33, 7 | 6, 5 |

| live peak-corridor, 3 nodes | cores | largest node, MB | delivered, % | worst 5 s, % | median age, ms | oldest, ms | held, thousand receptions/s |
|---|---|---|---|---|---|---|---|
| old | 1.61, 2.22 | 273, 289 | 99.75, 99.79 | 99.35, 99.62 | 76, 121 | 238, 371 | 144, 130 |
| new | 1.03, 1.58 | 253, 240 | 99.83, 99.77 | 99.72, 99.60 | 95, 132 | 369, 479 | 144, 143 |

All four exited 0, with no broken promise. **The new build's reports are older,** by 11 to 20 ms at the median, and by over 100 ms at most.

| beside the targets; a miss is in bold | now | target |
|---|---|---|
| `nation`; `nation-attacked`; `headroom` | **0.55; 0.51; 0.48** | 0.33 |
| the first 10 s of `nation`; of `nation-attacked` | **0.43**; 0.28 | 0.3 |
| `dense-radio`; `continent`; `ordinary-day` | **0.51; 0.65**; 0.48 | 0.5 |
| the peak; `three-corridors` | **0.68; 0.65** | 0.6 |
| longest step on `nation-attacked`, ms: p99; most | **16; 77** | 10; 50 |
| the live peak | **0.68** | 0.55 |
| live `nation`; its largest node; live `continent` | not measured | 0.35; 0.8 GB; 0.35 |

Lanes are 0.82 of what they were on `nation`, and three fifths of its cost. They alone take more than the target allows the whole engine.

**How far to trust it.** The host was quiet in pair 1. In pair 2 the processors waited 189 s for it with the old build, and 120 s with the new, and both took about 1.4 times the CPU.
The two pairs' later ratios still agree within 0.06, except on `ordinary-day` (0.43 and 0.52). So that load and `dense-radio` are at their target, on neither side for sure. The old live run of pair 2 played on for longer, which lowers its cores.
The paired comparison's own timing gave 0.39 on `nation` and 0.36 on `nation-attacked`. Do not quote those: it runs four old copies of every load at once, and later one new copy, so the old build meets a busier machine.

## The final timing: a81f41e2

eb104153 (old) and a81f41e2 (new) ran alternately, three times each, on an idle virtual machine of 32 cores (AMD EPYC). The seed, 64001, is new, and the lengths are those of the first timing.
Each run began with these at once, none tied to a core: `stage_bench run` on eight loads, `wam solve --threads 1` on two, and `peak-corridor` live for 30 s. [The baseline](baseline.md), 9595efb, ran its `wam solve` beside the old build's.
Then `nation` ran live alone for 25 s, and `continent` for 20, each with a connection for each station. The baseline's simulator made the inputs of `wam solve`, and the new one all others. The new scorer scored everything.

Runs are in order, and CPU is in ms for each second of traffic. Ratios are of medians. The worst pair is the highest ratio of a new run to the old run before it.

| load | first 10 s, old | new | ratio | worst pair | later, old | new | ratio | worst pair |
|---|---|---|---|---|---|---|---|---|
| nation | 5209, 4696, 4939 | 1681, 1748, 1974 | 0.35 | 0.40 | 2254, 2303, 2387 | 829, 843, 920 | 0.37 | 0.39 |
| nation-attacked | 6891, 6516, 6591 | 1570, 1592, 1935 | 0.24 | 0.29 | 2652, 2752, 2890 | 965, 999, 1185 | 0.36 | 0.41 |
| headroom | 12606, 12091, 12381 | 4450, 4507, 5112 | 0.36 | 0.41 | 6565, 7092, 7618 | 2294, 2253, 2624 | 0.32 | 0.35 |
| dense-radio | 1817, 1420, 1449 | 661, 724, 775 | 0.50 | 0.53 | 883, 843, 865 | 398, 402, 481 | 0.46 | 0.56 |
| continent | 3421, 2855, 2967 | 1853, 1892, 2189 | 0.64 | 0.74 | 1647, 1597, 1608 | 1033, 1077, 1264 | 0.67 | 0.79 |
| ordinary-day | 589, 506, 539 | 344, 389, 422 | 0.72 | 0.78 | 502, 411, 432 | 187, 194, 231 | 0.45 | 0.53 |
| peak | 414, 276, 306 | 184, 179, 194 | 0.60 | 0.65 | 216, 159, 176 | 109, 113, 139 | 0.64 | 0.79 |
| three-corridors | 563, 488, 543 | 313, 318, 372 | 0.59 | 0.69 | 576, 473, 496 | 299, 319, 379 | 0.64 | 0.76 |

| longest step, ms | p99, old | new | most, old | new |
|---|---|---|---|---|
| nation | 32.5, 34.1, 35.0 | 13.3, 13.4, 14.5 | 71, 65, 70 | 23, 29, 31 |
| nation-attacked | 54.8, 52.8, 54.3 | 18.4, 18.7, 24.1 | 539, 702, 495 | 58, 68, 82 |
| headroom | 30.1, 29.4, 33.3 | 15.3, 16.2, 18.2 | 91, 95, 90 | 27, 27, 29 |
| dense-radio | 41.2, 36.7, 37.5 | 18.7, 21.2, 22.4 | 78, 60, 59 | 63, 71, 55 |
| continent | 11.8, 10.8, 10.5 | 9.9, 10.2, 11.3 | 56, 57, 58 | 25, 28, 27 |
| ordinary-day | 12.2, 10.9, 11.1 | 2.7, 3.1, 3.4 | 16, 13, 14 | 5, 5, 8 |
| peak | 2.1, 1.7, 1.6 | 1.2, 1.2, 1.3 | 5, 5, 5 | 3, 3, 3 |
| three-corridors | 41.7, 32.6, 34.3 | 20.9, 22.0, 24.9 | 79, 59, 69 | 39, 48, 44 |

On `continent` the p99 is no better than it was, nor is the longest step on `dense-radio`. Which stage took the longest step was not kept.

| later, by stage: old, new (pair 2, the quietest) | deal | calibrator | fits | lanes | routing | tiles | publisher | save |
|---|---|---|---|---|---|---|---|---|
| nation | 37, 31 | 33, 34 | 561, 54 | 834, 363 | 30, 23 | 740, 300 | 34, 19 | 33, 19 |
| nation-attacked | 36, 31 | 167, 98 | 773, 77 | 886, 387 | 30, 24 | 777, 335 | 47, 25 | 37, 23 |
| headroom | 86, 69 | 97, 87 | 2249, 207 | 2782, 1145 | 73, 53 | 1586, 563 | 110, 55 | 109, 74 |
| dense-radio | 12, 11 | 11, 15 | 113, 12 | 225, 123 | 9, 8 | 448, 219 | 10, 6 | 14, 8 |
| continent | 27, 25 | 61, 62 | 221, 98 | 721, 424 | 31, 30 | 401, 336 | 85, 52 | 49, 51 |
| ordinary-day | 7, 7 | 80, 25 | 65, 8 | 151, 75 | 4, 4 | 90, 64 | 7, 5 | 8, 7 |
| peak | 6, 7 | 7, 8 | 22, 3 | 75, 51 | 2, 3 | 35, 32 | 6, 5 | 5, 5 |
| three-corridors | 5, 6 | 7, 8 | 18, 4 | 63, 47 | 4, 3 | 340, 238 | 31, 8 | 6, 6 |

On `nation`, fits are a tenth of what they were, lanes 0.44 and tiles 0.41. Lanes and tiles are four fifths of what is left. Dealing and the calibrator gained little on most loads.

### Memory and answers

Each build's scores were the same in its three runs. None of the 48 runs failed or broke a promise.

| load | peak memory, MB: old | new | ratio | delivered, %: old, new | worst 5 s, %: old, new |
|---|---|---|---|---|---|
| nation | 548, 545, 550 | 385, 388, 384 | 0.70 | 99.77, 99.80 | 99.29, 99.48 |
| nation-attacked | 594, 599, 597 | 371, 371, 376 | 0.62 | 99.71, 99.80 | 99.36, 99.61 |
| headroom | 1032, 1039, 1032 | 812, 810, 810 | 0.78 | 99.69, 99.72 | 99.65, 99.69 |
| dense-radio | 237, 240, 238 | 185, 183, 183 | 0.77 | 99.34, 99.54 | 97.85, 98.72 |
| continent | 628, 630, 624 | 561, 566, 565 | 0.90 | 99.94, 99.95 | 99.90, 99.91 |
| ordinary-day | 123, 122, 122 | 110, 111, 108 | 0.90 | 98.13, 98.03 | 93.93, 93.51 |
| peak | 105, 105, 105 | 90, 90, 90 | 0.86 | 99.88, 99.96 | 99.69, 99.82 |
| three-corridors | 113, 112, 113 | 99, 94, 96 | 0.85 | 99.44, 99.47 | 97.76, 98.14 |

**`ordinary-day` delivers less,** by 0.10 point, and by 0.42 in its worst 5 s. The other seven deliver more.

### `wam solve`, three ways

CPU is that of the whole command, reading included. None of the 18 runs failed or broke a promise.

| load | build | CPU, s | peak memory, MB | delivered, % | worst 5 s, % |
|---|---|---|---|---|---|
| peak-corridor, 60 s | baseline | 6.0, 5.2, 6.1 | 37, 38, 38 | 99.98 | 99.93 |
| | old | 11.8, 10.7, 12.2 | 115, 114, 114 | 99.85 | 99.67 |
| | new | 7.6, 7.4, 9.3 | 106, 114, 108 | 99.92 | 99.64 |
| continent, 20 s | baseline | 21.9, 20.9, 21.1 | 211, 211, 211 | 99.93 | 99.91 |
| | old | 50.5, 44.9, 48.3 | 532, 532, 533 | 99.90 | 99.89 |
| | new | 29.6, 32.0, 37.2 | 518, 519, 518 | 99.91 | 99.90 |

| CPU of the new build (worst pair) | over the old | over the baseline |
|---|---|---|
| peak-corridor | 0.64 (0.76) | **1.27** (1.52) |
| continent | 0.66 (0.77) | **1.52** (1.76) |

**On the baseline's own traffic the new build is still dearer than the baseline.** It also takes 2.8 and 2.5 times the memory, and delivers a little less.

### Live

| live | cores | largest node, MB | delivered, % | worst 5 s, % | median age, ms | oldest, ms | held, thousand receptions/s |
|---|---|---|---|---|---|---|---|
| nation, 4 nodes, old | 17.30, 15.45, 16.24 | 1598, 1554, 1583 | 99.56, 99.55, 99.56 | 99.31, 99.29, 99.32 | 109, 91, 137 | 603, 342, 598 | 4108, 4093, 4105 |
| new | 5.83, 5.88, 6.86 | 987, 944, 981 | 99.60, 99.62, 99.60 | 99.41, 99.43, 99.39 | 104, 104, 112 | 423, 338, 355 | 4099, 4093, 4088 |
| peak-corridor, 3 nodes, old | 1.83, 1.58, 1.63 | 269, 267, 264 | 99.77, 99.75, 99.80 | 99.57, 99.55, 99.58 | 79, 79, 78 | 266, 260, 248 | 145, 145, 145 |
| new | 1.14, 1.14, 1.18 | 225, 246, 234 | 99.92, 99.90, 99.94 | 99.87, 99.83, 99.93 | 100, 100, 101 | 351, 339, 351 | 144, 144, 144 |
| continent, 24 nodes, old | 16.03, 17.56, 14.94 | 1181, 1136, 1039 | 96.20, 99.07, 87.46 | 95.69, 98.88, 85.16 | 230, 212, 213 | 773, 627, 730 | 1018, 1217, 1076 |
| new | 14.94, 15.78, 13.95 | 818, 845, 917 | 99.45, 99.41, 89.88 | 99.37, 99.26, 85.36 | 136, 141, 354 | 420, 481, 829 | 1437, 1439, 1037 |

Seventeen of the eighteen exited 0, with no broken promise. **The new build's third `continent` exited 1 after it was scored, which means a broken promise.** Its name was not kept, and the run was not repeated.
The host was contended then. It was about as contended in the old build's third run, which fell behind too and broke none.

Live ratios, new over old:
- nation: cores 0.36 (by pair 0.34, 0.38, 0.42), largest node 0.62.
- peak-corridor: cores 0.70 (0.62, 0.72, 0.72), largest node 0.88. **Reports are older,** by 21 ms at the median and by about 90 ms at most.
- continent: cores 0.93, largest node 0.74. The old build fell behind in every run and played on for longer, which lowers its cores. CPU for each reception is the fairer ratio: 0.76 (0.66, 0.76, 0.97).

### Beside the targets

| a miss is in bold | now | target |
|---|---|---|
| `nation`; `nation-attacked`; `headroom` | **0.37; 0.36**; 0.32 | 0.33 |
| the first 10 s of `nation`; of `nation-attacked` | **0.35**; 0.24 | 0.3 |
| `dense-radio`; `continent`; `ordinary-day` | 0.46; **0.67**; 0.45 | 0.5 |
| the peak; `three-corridors` | **0.64; 0.64** | 0.6 |
| longest step on `nation-attacked`, ms: p99; most | **19; 68** | 10; 50 |
| live `nation` | **0.36** | 0.35 |
| live `continent`: cores; CPU for each reception | **0.93; 0.76** | 0.35 |
| the live peak | **0.70** | 0.55 |
| largest node on `nation`, GB | **0.98** | 0.8 |
| seal to published on `nation`, slowest 1%, ms | not measured | 100 |

The cost of other clocks and surveys, and the loads held on separate machines, are not part of this timing.

**How far to trust it.** The processors waited 51, 30 and 147 s for the host in the old runs, and 1, 1 and 153 s in the new. An old run took about 370 s and a new one 180, so the new build's third was the most disturbed: its loads took 1.09 to 1.23 times the CPU of its second.
The new medians are thus of a quiet host, and the old of a slightly busy one, with the baseline's two jobs beside them. **That flatters the new build somewhat.** The small loads show it most: the peak's later ratio is 0.50, 0.71 and 0.79 by pair.
Of the four targets that are met, only the first 10 s of `nation-attacked` is met in every pair. `headroom` (0.35, 0.32, 0.34) is at its target, on neither side for sure, and so is live `nation`. `dense-radio` and `ordinary-day` miss in pair 3, and the peak and `three-corridors` pass in pair 1.
All of it is one seed on one machine.
On the dense loads, lanes are about half of what they were in the third timing. [The one change that could do that](lanes-on-avx2.md) acts only where the AVX2 code runs, and this machine's instruction sets were not recorded. Where the AVX-512 code runs, that change gave nothing.
