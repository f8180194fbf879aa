# Speed, release by release

**Problem.** Most of the changes in 0.3.0 were timed on a busy machine, where like runs differed by half. Those timings said that the engine took 1.1 to 1.6 times
the CPU of 0.2.0, and the peak 1.5 cores. Neither holds for the final code on an idle machine.

## 0.2.0 and 0.3.0, timed alternately

45b3e8f and aa5e1a0 took turns, three runs each, on an idle machine of 32 cores. Both had the same input files, and aa5e1a0's scorer and `bench/` scripts. Each replayed its own recording.
Parts ran side by side on separate cores, so they shared memory bandwidth and one disk. [Performance](../docs/performance.md) has the seeds and commands, and each run of 0.3.0.
No run of either broke a promise. A replay figure is the median of three within a run, and the smaller input of the last row is the mean of five.

| engine | 0.2.0, three runs | 0.3.0, median |
|---|---|---|
| `wam solve`, `peak-corridor`, one thread, M/s | 1.61, 1.54, 1.56 | 1.63 |
| eight threads | 3.8, 3.6, 3.8 | 8.2 |
| `wam solve`, `continent`, one thread | 1.89, 1.74, 1.80 | **1.63** |
| eight threads | 6.1, 6.1, 6.0 | 9.7 |
| `wam solve`, `three-corridors`, one thread | 0.23, 0.23, 0.22 | 0.33 |
| eight threads | 0.25, 0.24, 0.24 | 1.65 |
| its Mode A/C delivered; age p50; error p95 | 95.6%; 81 ms; 8.0 m | 99.4%; **98 ms**; **9.3 m** |
| `wam solve`, `corridor-half`, one thread | 1.32, 1.27, 1.28 | **1.20** |
| `wam replay`, `peak-corridor`, one thread | 1.97, 1.77, 1.94 | 1.98 |
| eight threads | 3.9, 3.6, 4.0 | 9.2 |
| CPU for ten times `corridor-half` | 13.8, 13.8, 14.5 | 12.1 |

The tenfold scenario has 4,000,000 km², 2,200 stations, 120 airports, 10 hubs and 30,000 aircraft, with 4,000 of them in 10 corridors and half of those Mode A/C only.

| three live nodes; 0.2.0's runs, then 0.3.0's median | thousands of receptions a CPU second | etcd, cores | age p50, ms | age p99, ms | delivered, % | largest process, MB |
|---|---|---|---|---|---|---|
| a fifth of the peak | 63, 62, 59; 68 | 0.17; 0.04 | 81, 81, 82; 69 | 143; 138 | 100, 99.92, 100; **99.92** | 59; **100** |
| the peak | 189, 186, 178; 187 | 0.17; 0.04 | 87, 87, 88; 75 | 139; 133 | 99.79, 99.82, 99.84; 99.92 | 118; **173** |
| the peak, a connection for each station | 123, 122, 116; 148 | 0.18; 0.05 | 98, 97, 98; 76 | 151; 134 | 99.85, 99.84, 99.84; 99.89 | 125; **177** |
| `continent` | 358, 368, 349; 374 | 0.19; 0.05 | 118, 112, 116; 88 | 251, 189, 199; 157 | 99.94, 99.93, 99.97; 99.96 | 763; **1,162** |

What that shows:

- **The gain is in threads and in age, and hardly in CPU.** Eight threads are 1.6 to 7 times as fast, and the median report is 12 to 27 ms younger.
- With shared connections, the peak costs what it did, and the continent's ranges overlap. etcd costs a quarter of what it did, but at the peak the nodes spent that saving: 0.6 core became 0.7.
- A connection for each station is a fifth cheaper.
- One thread is a tenth slower on the continent, and a node needs about half as much memory again. Neither was traced to a change.
- On three corridors more is delivered, but later and with a larger p95. The further reports may be the hard ones; that was not checked.

The tag `baseline` was not in this comparison. [It was timed against 0.2.0](baseline.md), on other seeds.

## The roofline

These are estimates, made at 0.2.0 from measured unit costs: AES-GCM 0.34 ns a byte, hashing 0.07, TCP 0.45, appending 0.7 to 3.3, a sync 300 µs and a solve 460 ns.
There is one report for 125 receptions.

| a reception on `continent`, whole cluster | least ns |
|---|---|
| network, TLS and hashes, for 42 bytes | 45 |
| three disks, 33 bytes, three syncs a tick | 75 |
| decode, encode once, deal twice | 115 |
| screen and group, twice | 80 |
| solve and filter, twice | 95 |
| Mode A/C tracking and checks, twice | 125 |
| calibrate, twice | 110 |
| all | 645 |

The peak's floor is 870 ns, or 1,250 with a connection for each station. The medians above are 2,670, 5,350 and 6,740 ns. The floors were not worked out again for the new tracker.

## What was measured only with 0.2.0

Most of these were taken at commit bb6cc12, with shared connections unless they say otherwise. `wam score`, `export`, `feed` and `play` each kept up with 1.5M/s on one core, and `wam sim` on two or three.

### Through a failure, on separate machines

One run of 30 s each. A voter was killed, or paused for 4 s, 19 s into the run. The load came from `wam sim SCENARIO --cluster FILE` on
another machine, and `wam score` judged the feed. Every promise was kept. The targets are 750 ms, and a worst 5 s
within 0.5 points of the run with no fault.

| load | machines of 4 cores | fault | delivered, worst 5 s | age p50, p99, maximum | busiest node at the end |
|---|---|---|---|---|---|
| `peak-corridor`, 146,000/s | 3 | none | 99.65% | 96, 144, 368 ms | 0.32 core, 173 MB |
| | | kill | 99.81% | 95, 181, 372 ms | 0.36 core, 179 MB |
| | | pause | 99.65% | 99, 203, 367 ms | 0.38 core, 180 MB |
| `dense-radio`, 1.02M/s | 3 | none | 98.83% | 74, 326, 353 ms | 0.75 core, 309 MB |
| | | kill | 98.61% | 76, 328, 408 ms | 0.67 core, 316 MB |
| | | pause | 98.37% | 77, 328, 397 ms | 0.75 core, 376 MB |
| `continent`, 1.49M/s | 5 | none | 99.95% | 120, 244, 566 ms | 1.34 cores, 689 MB |
| | | kill | 99.92% | 137, 447, 683 ms | 1.71 cores, 779 MB |
| | | kill, on another seed | 99.77% | 147, 536, **768** ms | 1.53 cores, 849 MB |
| | | pause | 99.98% | 133, 367, 599 ms | 1.54 cores, 753 MB |

![Age of reports on the continent while a voter is killed](age-through-failure.png)

### An hour at the peak

Three machines of 2 cores, one down, each station on its own connections, and a backlog of ten minutes
drained in the first 200 s. Every promise was kept, by all 5.2 million reports.

| what | measured | target |
|---|---|---|
| the busier node and its etcd member | 35% of the machine on average, 47% in the worst minute | 60% |
| that whole machine, tunnels included | **61% on average, 79% in the worst minute** | 60% |
| the larger node and its etcd member | 296 MB after 5 minutes, 298 MB after 60, at most 303 | 500 MB, flat |
| receptions acknowledged | all 524,030,866 of the hour's traffic, and all of the backlog | all |
| delivered | 99.97%, and 99.85% in the worst 5 s | |
| age p50, p99, maximum | 137, **273**, 638 ms | 150, 250, 750 ms |

### Scaling out

The continent's 2,200 stations and 30,000 aircraft, with no machine down. Above 1.5M/s the scenario is
`headroom`, with more or fewer stations hearing each reply. *Held* means at least 99% delivered and no report
over 1.5 s old.

| machines of 4 cores | highest load held | its p99 age | lowest load not held |
|---|---|---|---|
| 3 | 1.5M/s | 255 ms | 2.1M/s: 92% delivered |
| 6 | **none above 1.5M/s** | | 3.0M/s: 95% delivered; 7.5M/s still gives 92% |
| 12 | 10.8M/s | 599 ms | 13.0M/s: 93% delivered |
| 24 | 13.0M/s, the most that was offered | 407 ms | |

![Delivered share against load, for each number of machines](scaling.png)

Whether 24 machines hold 1.6 times what 12 do, the target, was not measured. Mode A/C tracking then had one thread, and the voters
of a large cluster ran no lanes.

## After the fit and the gate

Before any other work on speed, 1a0ec223 was timed alternately with 5c9731b on an idle machine, with a connection for each station.

| | 1a0ec223 | 5c9731b |
|---|---|---|
| the peak on three nodes, seed 8402: cores | 2.02, 2.07, 2.06 | 1.38, 1.48, 1.51 |
| `nation` on four, seed 8401: delivered | 85.5, 66.2, 90.0% | 99.6% each time |
| its first node's memory | 1.8 GB | 1.2 GB |

On `nation` every node made every fit, and ticks waited for them. [Sharing the fits](calibration-by-region.md) ended that.
