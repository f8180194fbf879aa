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
