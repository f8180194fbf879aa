# Speed, release by release

**Problem.** Most of the changes in 0.3.0 were timed on a busy machine, where like runs differed by half. Those timings said that the engine took 1.1 to 1.6 times
the CPU of 0.2.0, and the peak 1.5 cores. Neither holds for the final code on an idle machine.

## 0.2.0 and 0.3.0, timed alternately

45b3e8f and aa5e1a0 took turns, three runs each, on an idle machine of 32 cores. Both had the same input files, and aa5e1a0's scorer and `bench/` scripts. Each replayed its own recording.
Parts ran side by side on separate cores, so they shared memory bandwidth and one disk. [A later section](#030-in-full) has the seeds and commands, and each run of 0.3.0.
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

## 0.3.0 in full

These runs had TLS, syncing and two copies of each lane and tile. A miss is in bold.

Two kinds of hardware were used, both virtual and on AMD EPYC:

- *One machine:* 32 cores, running only the benchmarks, up to seven side by side on separate cores. Figures are of commit aa5e1a0, and three numbers are three runs on one input.
- *Separate machines:* joined by tunnels that use the machines' own cores and add at least 2 ms to a round
  trip. Their processors differ by up to a factor of two, and their clocks by up to 33 ms. Ages are given as read.

`wam play` and `wam sim` carry many stations on one connection. Real agents have one each, which
[costs a node more](station-connections.md); `--connections-per-station` imitates that.

### The engine

On one thread it takes 0.7 to 1.1 times the CPU of 0.2.0 for the same traffic. These are rates by the clock on the one machine, from a cold start:

    bench/engine_rate.py --scenario NAME --seed SEED --seconds SECONDS [--replay]

| command and traffic | seed, seconds | one thread, M receptions/s | target | gain from eight threads | target |
|---|---|---|---|---|---|
| `wam solve`, `peak-corridor` | 97102, 60 | **1.63, 1.50, 1.63** | 2 | 5.0, 5.6, 5.0 | |
| `wam solve`, `continent` | 97103, 25 | **1.63, 1.49, 1.65** | 2 | 6.2, 6.6, 5.9 | |
| `wam solve`, `three-corridors` | 97101, 30 | **0.34, 0.33, 0.33** | 1.5 | **4.9, 4.8**, 5.03 | 5 |
| `wam replay`, `peak-corridor` | 97102, 60 | **2.16, 1.98, 1.81** | 4 | **4.3, 4.8, 4.7** | 6 |

The reports were the same on one thread and on eight, and broke no promise. At least 99.7% were delivered. Each row is one map, and maps have differed by a factor of two.

- Ten times the aircraft, stations, area and corridors of `corridor-half` (seed 97104, 25 s) give 10.4 times the receptions, and take **12.1, 13.0 and 12.0 times** the CPU. The target is 12.
- The publisher is the one serial stage. On a busy machine and an earlier commit it took 0.10 core on `busy-continent` and 0.03 on `headroom`. The target is 0.25.

`build/tests/pipeline/engine_bench DIR` gives the time of each stage. Where a corridor garbles heavily,
[following aircraft through that](../docs/mode-ac.md#cost) takes most of the CPU.

### The peak and the continent

Three nodes on the one machine, with no fault. CPU is that of all nodes and etcd. The peak is `peak-corridor`, and a fifth of it is the default scenario with 610 aircraft.

    bench/live_cluster.py --scenario NAME --seed SEED --seconds SECONDS [--connections-per-station] [--check]

| | a fifth of the peak | the peak | the peak, a connection for each station | `continent` |
|---|---|---|---|---|
| seed, seconds, cores allowed | 97106, 30, 4 | 97105, 30, 5 | 97105, 30, 5 | 97103, 25, 14 |
| receptions/s | 33,700 | 142,000 | 140,000 | 1,490,000 |
| thousands of receptions a CPU second | 69, 68, 68 | **189, 187, 185** | **148, 151, 147** | **374, 383, 359** |
| cores used | **0.49, 0.49, 0.50** | 0.75, 0.76, 0.77 | 0.95, 0.93, 0.95 | 4.00, 3.89, 4.15 |
| *target* | 0.15 core | 500,000 | 350,000 | 1,000,000 |
| etcd's share of the CPU | 9% | 6% | 5% | 1% |
| delivered, % | 99.92, 99.92, 99.89 | 99.92, 99.91, 99.93 | 99.87, 99.92, 99.89 | 99.96, 99.96, 99.97 |
| the worst 5 s of the three runs | 99.52% | 99.82% | 99.76% | 99.91% |
| age p50, ms | 69, 70, 69 | 75, 75, 75 | 76, 76, 75 (target 80) | 88, 88, 89 |
| age p99, ms | 138, 138, 138 | 134, 133, 133 | 134, 134, 133 | 159, 154, 157 |
| oldest report, ms | 238, 243, 239 | 235, 239, 236 | 287, 325, 240 | 375, 406, 373 |
| largest node and its etcd member, MB | 144 | 210 (target 500) | 215 (target 500) | 1,200 (target 2,000) |

No promise was broken. The first two columns were also exported and replayed with one node's folder left out, and lacked nothing.

0.4.0 (commit 243c6e3), with three copies, took 1.07, 1.02 and 1.24 cores at the peak and about 209 MB a node, where 0.3.0 took 0.74, 0.77 and 0.94 cores and about 179 MB.
It delivered 99.79 to 99.82% against 99.88 to 99.93%, and of Mode A/C 97.3 to 97.7% against 98.4 to 99.1%. The median age was 81 to 82 ms in both, and the oldest report 315 ms against 257 ms.
Those are alternate runs of seed 97205 for 30 s, with `--check`, on an idle machine of 32 cores. None lost a reception or a report.

Tuned mlat-server does 51,400 receptions a CPU second at a load of 32,400 a second, on other hardware and with no storage, replication or Mode A/C.
The first column is ours at about that load, where most of the cost is fixed for each tick.

**On separate machines the peak is older and dearer.** With a connection for each station, single runs gave a p50 of **112 ms**, and an oldest report of **411 ms**
through three pauses and three kills (target 400; 393 ms with the clocks' offset taken off). At commit bc20011 they gave **125,000** receptions a CPU second, and **553 ms** when a node was cut off.
The [independent check](independent-check.md#on-separate-machines) has runs of 480 s through many faults, and [Testing](../docs/testing.md#the-fault-suite) has ages by the kind of fault.

### Large loads through a failure

Commit de2f203, on separate machines of 4 cores, with a connection for each station. Each row is one run of 90 s from a cold start under the full load, which came from
`wam sim SCENARIO --seed S --cluster FILE --share I/N --connections-per-station` on further machines. The fault struck at 25 s.

A load is *held* if the worst 5 s is within 0.5 points of the run with no fault, that run sheds nothing, and no report is over 750 ms old.
The continent also has targets for age: a p50 of 120 ms and a p99 of 250.

| load, seed | machines | fault | delivered, whole run and worst 5 s | age p50, p99, maximum, ms |
|---|---|---|---|---|
| `continent`, 1.48M/s, 5312 | 5 | none | 99.98%, 99.97% | **143**, 233, 434 |
| | | a voter killed for good | 99.98%, 99.97% | **172, 324**, 574 |
| | | a voter cut off for 18 s | 99.98%, 99.96% | **177, 323**, 537 |
| | | another node killed, and back on an empty disk after 30 s | 99.98%, 99.97% | **173, 295**, 461 |
| `headroom`, 10.8M/s, 5311 | 12 | none | 99.89%, 99.37% | 193, 420, **860** |
| | | a voter killed for good | 99.87%, 99.32% | 263, 514, **799** |
| | | a voter cut off for 18 s | 99.90%, 99.43% | 206, 411, 684 |
| | | another node killed, and back on an empty disk after 30 s | 99.89%, 99.42% | 202, 410, 708 |

| with no fault | cores, all nodes and etcd | etcd | receptions a CPU second | busiest thread (target 0.5 core) | largest node |
|---|---|---|---|---|---|
| `continent` | 6.57 | 0.06 | **225,000** (target 600,000) | 0.29 | 975 MB |
| `headroom` | 19.97 | 0.06 | 539,000 | 0.45 | 1,354 MB; 1,545 after the kill |

- **Neither load is strictly held.** With no fault, both put traffic off in the first seconds. `headroom` did so again for about 3 s, 20 s in, which gave the 860 ms.
- One run of `busy-continent` (4.2M/s, seed 5313, commit bea5fdd) on twelve machines, with a voter killed, delivered 99.96%, and 99.83% in the worst 5 s. Its oldest report
  after the first 10 s was 572 ms. Each surviving node computed for 0.60 to 0.83 core.
- Every reception was acknowledged in all eight runs. Tunnels took a further 0.8 core of each of the continent's machines.
- **`headroom` with no fault had 2 reports under a second target,** of about 950,000. The other seven runs had none.
- Three runs were exported and replayed with one folder left out: the continent's two with a kill, and a further 24 s of `headroom` with a voter killed (oldest report **817 ms**).
  Each gave exactly as many receptions as were acknowledged, and every report of the feed.
- Two runs of the continent on slightly earlier commits were worse. With a voter cut off while another machine lost two cores to other guests, the worst 5 s was **93.8%** and the oldest report **1,386 ms**.
  With the agents of 0.2.0 and a voter killed, they were **98.4%** and **958 ms**.

### Overload

A cluster [sheds work](../docs/architecture.md#overload) in a stated order. `bench/overload.py` tries it on one machine.

One run each, at commit 78c585d:

| load and machines | overload | delivered, whole run and worst 5 s | longest silence | oldest report |
|---|---|---|---|---|
| `continent`, seed 7304, on six of 4 cores, for 62 s | Each node got a third of the processor time that it uses, for 20 s and then 12 s. | 88%, 72% | 0.56 s | 1,327 ms |
| `headroom`, seed 7305, on eight of 4 cores, for 60 s | The load itself, and a voter killed for good. | 98.0%, 93% | 0.41 s | 1,040 ms |
| `peak-corridor`, seed 7310, on the one machine | `bench/overload.py --times 2` | 82%, 49% | 0.27 s | 1,112 ms |

In the first and third, every reception was acknowledged in the end, the export held each once, and replay gave every report. The first
needed 25 s after the run for that. The second was stopped while stations still held some. [The journal](overload.md#putting-traffic-off) has the
earlier runs, **in which up to 0.4% of the reports were late, by up to 0.4 s.**

`bench/links.py` puts three nodes on long or narrow links. One run each at the peak, seed 5201, on four cores of a busy machine. Unhindered, 1,120 reports come each second.
**[Later runs](credit.md#on-real-processes) stalled for up to 1.8 s,** with or without distance, and some at 30 ms had late reports.

| links | reports a second | median age | oldest | longest silence |
|---|---|---|---|---|
| 60 ms apart, where nothing is shed | 1,122 | 382 ms | 687 ms | 0.13 s |
| the same, as each node is lost in turn | 1,108 or more | 387 ms | 1,000 ms | 0.58 s |
| `--mbit 8` for all that a node sends to the others | 1,023 | 265 ms | 808 ms | 0.76 s |

### Distances from the floor

The floors are [estimates](speed-by-release.md#the-roofline) of the least work that this design needs. The distances are those of the one machine.

| CPU for a reception, whole cluster | floor | distance |
|---|---|---|
| `continent` | 645 ns | **4.1 times** |
| the peak | 870 ns | **6.1 times** |
| the peak, a connection for each station | 1,250 ns | **5.4 times** |

No one function explains it: the profiles are flat. The journal has each part's floor, and what was tried.

| part | distance from its floor |
|---|---|
| [A station's connection](station-connections.md#the-floor) | About twice, mostly in OpenSSL. |
| [Taking in, sealing and dealing](encoding-once.md#the-floor) | About twice. Packing comes on top. |
| [Grouping Mode A/C replies](surplus-mode-ac.md#the-floor), on `headroom` | About four times. |
| [Tiles](tile-cost.md), on `continent` | About twice, much of it cache misses. |
| [Searching the pool](pool-search-cost.md#roofline) | Its floor alone was two thirds of what the target for three corridors allows. |

### Not measured

- The fewest machines for each load, and whether the load held grows at 80% of linear from 6 to 12 to 24 machines. [With 0.2.0](speed-by-release.md#scaling-out), six held no more than three.
- `dense-radio` on a live cluster of this release's final code, and the death of etcd's leader under a large load.
- Whether the large runs deliver within half a point of `wam solve` on the same traffic.
- Replay on more than one map, and a run of an hour. [0.2.0's memory stayed flat](speed-by-release.md#an-hour-at-the-peak) for one.
- The final code side by side with the tag `baseline`. [0.2.0 was timed against it](baseline.md).

## After sharing the fits

Commit c8c1f47f and 5c9731b ran alternately, three times each, on an idle machine of 32 cores. CPU is that of all nodes and etcd, from a cold start.

    bench/live_cluster.py --scenario nation --nodes 4 --seed 8403 --seconds 30 --connections-per-station
    bench/live_cluster.py --scenario peak-corridor --seed 8404 --seconds 25 --connections-per-station

| | `nation` | 0.4.0 | the peak | 0.4.0 |
|---|---|---|---|---|
| cores | 13.2, 13.0, 14.0 | 9.8, 10.0, 9.9 | 1.61, 1.40, 1.57 | 1.11, 1.30, 1.28 |
| ratio of the medians (target) | **1.33** (0.5) | | **1.23** (0.65) | |
| delivered, worst run | 99.67% | 99.68% | 99.63% | 99.63% |
| median age, ms | **86 to 88** | 82 to 84 | **77 to 79** | 75 to 76 |
| oldest report, ms | **763** | 719 | 390 | 370 |
| first node's memory, MB | **1,242 to 1,416** | 1,304 to 1,357 | 230 to 234 | 218 to 224 |

## 0.5.0 and the baseline

9595efb and 53231f74 ran alternately on an idle machine of 32 cores: `peak-corridor`, seed 9505, 25 s from a cold start, three nodes and shared connections. Each replayed its own recording.

| | baseline | 53231f74 | ratio of medians |
|---|---|---|---|
| live, cores | 0.99, 1.03, 1.08 | 1.24, 1.24, 1.28 | 1.20 |
| `wam solve`, one thread, CPU s | 2.29, 2.67, 2.53 | 4.40, 5.03, 4.51 | 1.78 |
| `wam replay`, one thread, CPU s | 1.69, 2.03, 1.91 | 4.28, 4.52, 4.28 | 2.24 |
| largest node, MB | 105, 106, 105 | 231, 238, 234 | 2.23 |
| delivered, % | 99.90, 99.89, 99.90 | 99.70, 99.72, 99.64 | |
| of Mode A/C, % | 98.7, 98.6, 98.7 | 96.1, 96.3, 95.3 | |
| error p95, m | 6.5, 6.4, 6.4 | 7.5, 7.7, 7.8 | |
| median age, ms | 79, 80, 80 | 77, 76, 77 | |

Neither broke a promise. **On this healthy traffic the baseline is better in every row but the age.** The runs are mostly a cold start, and have none of the faults that the later checks were added for.

## `nation` as 0.5.0 was finished

Each commit ran alternately with 5c9731b on an idle machine of 32 cores: four nodes, a connection for each station, and 25 s from a cold start.

| commit, seed | cores | 5c9731b | ratio of medians | median age, ms | 5c9731b |
|---|---|---|---|---|---|
| 24c1e586, 9501 | 12.9, 14.2, 13.6 | 10.5, 10.1, 9.7 | 1.35 | up to 126 | up to 88 |
| 763290ff, 9801 | 12.9, 13.5, 12.8 | 9.9, 10.1, 9.9 | 1.31 | 82 to 85 | 79 to 83 |
| 6889bb11, 9802 | 13.4, 13.4, 13.3 | 9.8, 10.2, 9.8 | 1.37 | 83 to 86 | 80 to 82 |
| 0206dd97, 9812 | 13.3, 14.0, 14.5 | did not run | none | 85 to 87 | |
| 0206dd97, 9812, again | 13.6, 15.3, 14.4 | 10.4, 10.6, 10.2 | 1.39 | 86 to 89 | 82 to 83 |

The row of 6889bb11 is a second try, on the same seed, because the first was void. After the first run the host kept the machine waiting for 244 to 513 processor seconds a run, against under 5 before, and 25 s of traffic took 52 to 78 s to play.
5c9731b then delivered 98.3 and 92.1%, and 6889bb11 delivered 97.3%, 98.3% and **once nothing at all.** That run's logs were not kept, so its cause is unknown.
In the second try its largest node took 1,354, 1,354 and 1,387 MB, against 1,452, 1,377 and 1,429 (0.95), and its p95 error was 7% larger.

**The first try of 0206dd97 had no comparison.** 5c9731b has no built-in `nation`, so `--scenario nation` failed at once in all three of its turns. It needs the path of a later `scenarios/nation.toml`.
The median of 14.0 cores is 5% above 6889bb11's, but on another seed and machine. No run broke a promise.

| cores | largest node, MB | delivered, % | of Mode A/C, % | error p95, m | age p50, p99, maximum, ms |
|---|---|---|---|---|---|
| 13.32 | 1,303 | 99.66 | 96.2 | 8.3 | 86.5, 252, 353 |
| 14.04 | 1,320 | 99.73 | 97.1 | 8.5 | 85.3, 252, 398 |
| 14.47 | 1,371 | 99.69 | 96.5 | 8.4 | 85.1, 251, 354 |

The second try gave both the path of 0206dd97's file. These are all its runs, in order. None broke a promise, and the host kept the machine waiting for at most 6.1 processor seconds a run.

    bench/live_cluster.py --scenario PATH/scenarios/nation.toml --nodes 4 --seed 9812 --seconds 25 --connections-per-station

| commit | cores | largest node, MB | delivered, % | worst 5 s, % | of Mode A/C, % | error p95, m | age p50, p99, maximum, ms |
|---|---|---|---|---|---|---|---|
| 5c9731b | 10.41 | 1,322 | 99.75 | 99.66 | 97.1 | 7.6 | 83.2, 249, 668 |
| 0206dd97 | 13.60 | 1,308 | 99.68 | 99.57 | 96.5 | 8.2 | 87.2, 254, 333 |
| 5c9731b | 10.60 | 1,390 | 99.76 | 99.71 | 97.3 | 7.6 | 82.7, 249, 607 |
| 0206dd97 | 15.33 | 1,362 | 99.67 | 99.61 | 96.3 | 8.3 | 88.5, 257, 351 |
| 5c9731b | 10.21 | 1,341 | 99.73 | 99.64 | 96.9 | 7.6 | 82.3, 248, 754 |
| 0206dd97 | 14.44 | 1,360 | 99.69 | 99.61 | 96.5 | 8.2 | 85.5, 252, 491 |

The ratios of medians are **1.39** for CPU (target 0.5), **1.01** for memory (0.75; the ranges overlap) and **1.08** for the p95 error (1.05).
Of the 4.0 further cores, the compute threads take about 2.2 and the fits' threads 1.6. Each commit used its own simulator and scorer.
