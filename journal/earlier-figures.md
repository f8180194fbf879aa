# Figures of earlier releases

The manual gives today's product. These were measured before 0.4.0 was released and not since, so they were moved here with their commands.
The coverage map's sparse networks are the exception, and are of 0.5.0.

## The model checker

| `tests/model/check` | nodes, new cuts, epochs | states | outcome |
|---|---|---|---|
| `holds 4 3 2` | 4, 3, 2 | 0.5 million | holds |
| `holds 4 2 3` | 4, 2, 3 | 2.3 million | holds |
| `holds 3 3 3 ORDERS` | with `go-on-without`, and no bad disk | 1.3 million | holds |
| `holds 4 3 3` | not in the tests: 5 minutes and 4 GB | 41 million | holds |
| `breaks 4 3 2 PLANT_FOUNDERS_FROM_SETTINGS` | without rule 3 | | a settled cut is lost |
| `breaks 3 2 3 ORDERS PLANT_PROMISE_NOT_SYNCED` | without rule 4 | | the same |
| `breaks 4 3 3 PLANT_FIRST_CUT_SKIPS_OLD_ELECTORS` | without rule 5; not in the tests | | the same |
| `lease holds 2 4 1` | not in the tests: 4 minutes | 1.7 million | holds |
| `lease holds 3 3 1` | 3, 3, 1 | 0.6 million | holds |
| `lease breaks 3 2 1 PLANT_...` | without rule 7, without rule 8, or with a lease that outlives a restart | | two cuts for one tick |

## Changes of voters

`tests/voters/run CASE` strikes real nodes and real etcd on loopback, with the scenario `small`. Export must equal
what was acknowledged, and replay both feeds. Each figure is of one run
on a busy 32-core virtual machine.

| case | steps | longest silence | limit |
|---|---|---|---|
| `restart-beside-dead` | Three nodes. n1 has been dead for 15 s, and n2 restarts. | 3,238 ms | 10 s |
| `retire-and-kill` | Five nodes. n1 is retired, and n2 killed at once. | 180 ms | 1.5 s |
| `restart-in-turn-60` | 60 restarts, each as soon as status is healthy, with an etcd old enough for snapshots. | 437 ms | 1 s |
| `lose-zone` | Four nodes in three zones. n2 is away for 15 s. After the all-clear the zone with two is lost. | 203 ms | 1.5 s |
| `retire-and-lose-disk` | Five nodes. Syncs stall on n3 and n4, n2 is retired, n1, n3 and n4 are killed, and n1 is wiped. | 3,222 ms | 10 s |

The tests run these with no limit on the silence, and 6 restarts for the 60. `ctest -R Seeds/Voters` holds the
simulation to the limits.

## The console

On a busy 32-core AMD EPYC, with ten consoles on one node:

| traffic | p99 age, none and ten open | the console's thread, none and ten open | `bench/console_load.py` with |
|---|---|---|---|
| The peak with a corridor, on links that never stall | 148 and 150 ms | 0.5% and 2.4% of a core | `--scenario tests/faults/prompt-peak.toml --seed 72` |
| 30,000 aircraft | too noisy to compare | 2.5% and 17% | `--scenario continent --nodes 1 --seconds 24 --seed 73` |

Each open console receives about 330 kB a second for 3,000 aircraft, uncompressed.

## Links

On a shared 32-core AMD EPYC virtual machine, over loopback. After `scripts/test`, build the programs with
`ninja -C build measure_outage measure_crowd`.

| what | figure | command in `build/tests/links` |
|---|---|---|
| fresh messages flow again after an outage of 0.1 to 15 s | within 0.31 s, with no stale ones first | `measure_outage` (needs root) |
| serving 110 stations, each with a busy and an idle connection, on an idle machine of 4 cores | 10% of a core | `measure_crowd --stations 110` |
| the same for 550 | 37 to 42%, on three threads | `measure_crowd --stations 550` |
| their 1,100 connections are made at once, with P-384 key exchange | 3.7 to 3.9 s; several times that on a full machine | the same |

Loopback charges the node for the stations' TCP too. Between machines, plan 0.3 core for 550 stations with connections of their own.

## The recording

On one core of a shared AMD EPYC virtual machine with ext4, with `peak-corridor` traffic:

| what | figure |
|---|---|
| taking in and sealing a block, and dealing it to the lanes | 59 and 13 ns a reception |
| packing and unpacking it | 25 and 15 ns a reception |
| a synced append of one block | 0.4 ms; p99 1.2 ms |
| opening a folder with the 101,000 files of 30 days, names cached | 0.34 s |
| refilling an empty node at peak load | 8 times real time: 30 days in about four |
| `wam export` | 2.4M receptions/s; 7M with `--unsorted` |

After `scripts/test`:

    ninja -C build measure_recording
    build/wam sim peak-corridor --seed 5 --seconds 30 --out run
    build/tests/recording/measure_recording encode run
    build/tests/recording/measure_recording disk new-folder

The sizes of blocks are from that program, and the others are those of one whole span's files on a cluster of three. The rate of repair is the
fall of `ticks_to_audit` after a node is started on an empty folder.

## How soon the verdict shows

The longest delays through the loss and return of all stations, of three quarters of them and of all beacons, and the loss of a node.
They are from two runs of `ctest --test-dir build -R Console.verdict -V`, which requires 15 s, on a busy 32-core virtual machine.

| view | after a loss | after the return |
|---|---|---|
| CAT019 | 3.8 s | 2.8 s |
| `wam status` | 4.0 s | 3.0 s |
| the console | 5.0 s | 4.1 s |
| Prometheus, scraping every 5 s | 9.1 s | 7.1 s |

`adsb_disagrees` takes up to 12 s.

## The coverage map

PYTHONPATH=bench tests/coverage/check_coverage.py --scenario tests/coverage/sparse.toml --seed 20101 --seeds 24
    PYTHONPATH=bench tests/coverage/check_coverage.py --scenario peak --seed 20073 --losses 2

Each sample is one Mode S aircraft in one 5 s interval. For losses, the engine runs again without each
station and beacon in turn; on `peak`, the two of each that are most at risk. The sparse networks have 8
stations on 60,000 km², and are judged 24 at a time. The model was adjusted on seeds 1 to 24, which the tests use;
the other seeds are held out. The `peak` column, and the five groups below, were measured with release 0.2.0.

| figure | sparse, seeds 1 to 24 | sparse, 20101 to 20124 | `peak` |
|---|---|---|---|
| reported, where the map has a position | 97.3% | 98.0% | 99.6% |
| reported, where it has none | 20% | 32% | no samples |
| reports within `error_m` | 98.1% | 98.1% | 99.6% |
| lost after one loss, at a risk under 0.1 | 1.7% | 1.5% | 0.0% |
| at a risk from 0.1 to 0.5 | 24% (18% predicted) | 15% (19%) | no samples |
| at a risk of 0.5 or more | 72% (82% predicted) | 84% (90%) | no samples |
| of those lost, the share with a risk of 0.1 or more | 61% | 64% | |

High risks are overstated: use them to rank the weak points, not as odds. One network can be far off, where a long
path that the map takes to be below the horizon is not. Of five held-out groups of 24, two fail the script
for that reason: on seeds 2001 to 2024, 44% were lost where 81% were predicted, and seeds 20001 to 20024 are alike.
