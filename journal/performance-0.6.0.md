# The performance of 0.5.0 and 0.6.0

This was the manual's page for 0.6.0. CPU is that of all nodes and etcd, and a miss is in bold.

## Against 0.5.0

`wam solve` of 0.6.0 (896ec9ea) and of 0.5.0 (5bc873f5) ran alternately, three times each, on an idle machine of 32 cores. The traffic is `wam sim NAME --seed 71`. The figures are medians.

| | user CPU s | 0.5.0 | ratio | reports | 0.5.0 |
|---|---|---|---|---|---|
| `peak`, 60 s | 16.5 | 14.2 | **1.17** | 66,380 | 66,940 |
| `nation`, 15 s | 92.5 | 72.6 | **1.27** | 59,744 | 60,175 |
| `gnss-attack`, 60 s | 26.4 | 20.4 | **1.30** | 65,687 | 66,165 |

On all cores, the three together took **1.48** times as long. [Accuracy](../docs/accuracy.md#the-price-in-silence) gives the delivered shares.

The rest of this page was measured with 0.5.0, but for the table under [overload](#overload).

## Against 0.4.0

Commit 24c1e586 (0206dd97 for live `nation`) and 0.4.0 (5c9731b) ran alternately, three times each, on an idle machine of 32 cores, for 25 s from a cold start.
0.4.0 has no built-in `nation`, so give it the path of this release's file.

    bench/live_cluster.py --scenario "$(realpath scenarios/nation.toml)" --nodes 4 --seed 9812 --seconds 25 --connections-per-station
    bench/live_cluster.py --scenario continent --nodes 5 --seed 9502 --seconds 25

| | three runs | 0.4.0 | ratio of medians | target |
|---|---|---|---|---|
| `nation`, four nodes, cores | 13.6, 15.3, 14.4 | 10.4, 10.6, 10.2 | **1.39** | 0.5 |
| `continent`, five nodes, cores | 10.0, 11.7, 10.5 | 7.2, 6.9, 7.0 | **1.52** | 0.5 |
| `continent`, 24 nodes, cores | 21.1, 20.2, 19.4 | 19.1, 19.1, 18.4 | **1.05** | 0.35 |
| the peak, three nodes, cores | 1.61, 1.40, 1.57 | 1.11, 1.30, 1.28 | **1.23** | 0.65 |
| `wam replay` of `nation`, one thread, CPU s | 61, 66, 64 | 45, 44, 43 | **1.47** | 0.7 |
| largest of four nodes, `nation`, MB | 1,308, 1,362, 1,360 | 1,322, 1,390, 1,341 | **1.01** | 0.75 |
| largest of five nodes, `continent`, MB | 1,413, 1,419, 1,376 | 1,176, 1,169, 1,171 | **1.21** | 0.75 |

The peak is `peak-corridor` (c8c1f47f, seed 8404), with a connection for each station. `continent` shares them, which [costs less](station-connections.md). Replay ran beside five nodes.

## The peak and the continent

These are the worst figures of the same runs, with 0.4.0's in brackets. No run broke a promise.

| | receptions/s | delivered, % | median age, ms | oldest report, ms |
|---|---|---|---|---|
| the peak | 0.15M | 99.63 (99.63) | **79** (76) | 390 (370) |
| `continent`, five nodes | 1.5M | 99.92 (99.92) | **99** (95) | 368 (360) |
| `continent`, 24 nodes | 1.5M | 99.90 (99.89) | **118** (108) | 435 (479) |
| `nation` | 4.1M | 99.67 (99.73) | **89** (83) | 491 (754) |

On `nation` the median run's p95 error of 8.2 m is **8% larger** than 0.4.0's, where the target allows 5%.

## The engine

On one thread, replay does 1.7 million receptions a second of `nation`, and **0.9 million** of the peak (`bench/engine_rate.py`, 53231f74, seed 9505; target 4 million).
The journal has [every command's time](command-times.md), and [the **missed** targets for corridors and threads](speed-by-release.md#the-engine).

## Overload

A cluster [sheds work](../docs/architecture.md#overload) in a stated order; these runs try it at the peak, with three nodes. They are of cbce0b06 and of 0.5.0, alternately on an idle machine, with seeds 88101 to 88103.

| | figure | three runs | 0.5.0 |
|---|---|---|---|
| `bench/overload.py --scenario peak --times 3` | delivered, % | 88, 94, 93 | 90, 87, 93 |
| | late reports | none | none |
| | longest silence, ms | 343, 325, 285 | 445, 488, 420 |
| `bench/links.py --mbit 8` | reports on time a second, of about 1,150 | 1,061, 991, 1,000 | 911, 1,028, 1,104 |
| | oldest report, ms | 1,095, 1,280, **1,880** | **1,568**, 1,206, 1,149 |
| | longest silence, ms | 571, 858, 1,111 | 1,131, 711, 654 |

With voters 60 ms apart, [one run](speed-by-release.md#overload) at the peak had a median age of 380 ms, and 1 s at worst as a node was lost. **[Others](credit.md#on-real-processes) stalled for up to 1.8 s.**

## Sizing

A load is *held* if, for 90 s from a cold start and through the lasting loss of a voter, no report is over 750 ms old, and the worst 5 s is within 0.5 points of a run with no fault.
That run must shed nothing, and both must acknowledge every reception. **No load beyond the peak is shown to be held.** The goals were three machines for `nation` and six for `headroom`.

These are single runs of `bench/separate_machines.py` at 6236e080. Each cell gives no fault, then a voter's loss. Shares and ages leave out the first 10 s.

| machines of 4 cores | worst 5 s, % | oldest report, ms | acknowledged, % | shed with no fault |
|---|---|---|---|---|
| `nation`, 4.2M/s, on 3 | **63.3, 23.7** | **1,276, 6,125** | **8, 17** | **throughout** |
| on 6 | 99.0, **93.8** | **826, 1,203** | 100, **92** | **until 22 s** |
| on 9 | 99.2, 98.8 | 737, **778** | 100, 100 | **until 8 s** |
| on 12 | 99.2, **98.1** | **776, 1,087** | 100, 100 | **until 6 s** |
| `headroom`, 10.8M/s, on 6 | **46.8, 47.0** | **1,204, 1,482** | **12, 3** | **throughout** |
| on 12 | **74.9, 47.2** | **1,205, 1,328** | **33, 40** | **throughout** |

**Give `nation` nine such machines,** with 2 GB of memory each. The hosts stole 0.2 to 0.5 core a machine, and some senders of `headroom` lagged; [the journal](the-target.md) has the method.
10,000 stations on 24 machines were **not measured.** Two centres of nine **do not hold** `nation-attacked`: losing one and a machine of the other gave **65.5% and 1,704 ms** (6889bb11, on starved hosts).

Smaller loads were last sized [with 0.3.0](speed-by-release.md#large-loads-through-a-failure), **so allow twice the cores beyond the peak.**

| load | machines | memory a node | disk a node and day | network a node, one down |
|---|---|---|---|---|
| the peak, 150,000/s | 3 of 2 cores | 0.5 GB | 117 GB | 40 Mbit/s |
| `continent`, 1.5M/s | **5 of 4 cores** (goal 3) | 2 GB | 0.75 TB | 210 Mbit/s |
| `busy-continent`, 4.2M/s | **12 of 4 cores** (goal 5) | 1.3 GB | 0.9 TB | 210 Mbit/s |

Disk and bandwidth are worked out from [9.0 bytes](../docs/retention.md#disk-space) a reception on each of three disks (9.6 for the continents), and about 70 over the network. Give links a quarter more, for a node that catches up.

## The roofline

The least work that this design needs on `continent` is an estimated 855 ns of CPU for each reception, over the whole cluster.
Five nodes take 8.3 times that, and 24 take 16 times. `nation` on four takes 3,500 ns. [The journal](roofline.md) has the floor's parts and the profile.

## What will limit it next

- Every lane and tile is computed three times, and the computing threads take two thirds of the CPU. [Two copies and a standby](standbys.md) saved 13 to 18% in a trial, but are not in the product.
- The fits of the network take 1 to 1.8 cores in a large cluster's first 25 s.
- Messages grow as the square of the nodes. On `continent`, the threads that exchange them take 1.3 cores on five nodes and 6.6 on 24. Prefer a few large machines.
- [Every node calibrates every clock](calibration-everywhere.md), so more machines do not share that work.
- Every voter fetches the state of every lane and tile. That is estimated to [stop keeping up](large-checkpoints.md) at 13 to 18 million receptions a second.
- A crowd falls in one tile, [part of which is serial](one-process-pipeline.md#the-bound-on-eight-threads-with-tiles).
