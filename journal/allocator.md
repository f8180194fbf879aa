# The heap

**Problem.** `malloc` and `free` were 8 to 10% of a node's samples, on every thread, with no one caller behind them. An
[earlier try](station-connections.md#before-the-stations-had-a-thread) at removing allocations one by one had gained nothing measurable.

Three clusters of three nodes ran `peak-corridor` side by side, with a connection for each station, on a busy machine. Each had another
allocator preloaded. The cores include etcd's, which are about a seventh and do not change.

| allocator | cores, two runs | the largest node, MB | `wam solve` on one thread, CPU s, two runs |
|---|---|---|---|
| glibc 2.36 | 1.58, 1.37 | 171, 183 | 4.08, 4.13 |
| jemalloc 5.3 | 1.49, 1.27 | 180, 182 | 3.67, 3.93 |
| mimalloc 2.0.9 | 1.50 | 177 | 3.91, 3.47 |
| jemalloc, with huge pages and four arenas | 1.24, in the second | 200 | |

**Chosen:** jemalloc, for 5 to 7%. mimalloc is no different within the noise. jemalloc has the longer record in servers that run for months
and free on one thread what another allocated.

Huge pages would give 3% more. They stay off, because a fault on one may wait for the kernel to compact memory, which an hour's test on a
fresh machine would not show, and because they would add much to an agent's 18 MB. `MALLOC_CONF=thp:always` turns them on.
In pairs that shared one core, they saved `wam solve` 6% on the continent (23.1 to 21.8 and 24.1 to 22.6 s) and 4% at the peak.
Link-time optimisation, measured the same way with `engine_bench`, saved 1% in each of three pairs, and was dropped.

## Keeping what is freed

Checkpoints [held ticks up](overload.md#the-tails-of-a-cluster-that-holds-its-load) by getting their memory anew from the system. That was mended with glibc's `mallopt`, which
does nothing under jemalloc. jemalloc gives blocks of over 8 MB back at once and others within 10 s, so it is told to keep all for 30 s. At the peak, side by side, a node's page faults fell from
1,030 to 575 a second, for 5 MB more. On five machines a node of the continent holds 0.75 to 1.2 GB.

## Two arenas

A fit or a checkpoint runs on whichever thread is free, and each thread's arena then kept that peak. With the network fit, a node at the peak had grown from 216 to over 320 MB.
Clusters of three ran side by side on a busy machine. Each figure is one run's largest node, in MB.

| | with an arena for each thread, and 30 s, beside it | with this |
|---|---|---|
| one arena | 324 | 238 |
| two | 351 | 265 |
| two, and freed memory kept for 10 s; for 5 s | 329; 337 | 230; 243 |
| two, with huge pages | 351 | 287 |
| no spare capacity in kept messages, states and the fit's lists | 336, 325 | 329, 324 |

**Chosen:** two arenas, 15 s, and the last row. `wam solve` of `continent` on 16 threads waited about as often with two arenas as with one each (6,700 and 5,900 times), in the same CPU time, and took 1.04 GB for 1.46.
Huge pages now saved 1 to 3% of a cluster's CPU at the peak. `wam solve` of `nation` took 78.6, 76.9 and 72.3 s with them, beside 81.1, 84.0 and 75.6, with a sixth of the page faults and 3% more memory.
They stay off, since a wait for compaction is still untested.

## At full size

Ticks of 50 ms put 24 s between a voter's saves, which is longer than freed memory is kept, so each save gets some 100 MB anew. That seemed to explain some queues.
Two centres of three 4-core machines ran `nation-attacked` (d07d8165, seed 63001) three times, with no fault. Each machine had each setting once. Cores are of node and etcd, from 35 to 90 s.

| `MALLOC_CONF` | cores of each machine | mean | MB | page faults a second |
|---|---|---|---|---|
| none | 2.06, 2.12, 2.14, 1.96, 2.13, 1.93 | 2.06 | 1,201 | 3,100 to 4,400 |
| `dirty_decay_ms:90000` | 2.08, 2.14, 2.07, 1.75, 2.25, 2.05 | 2.06 | 1,258 | 440 to 2,300 |
| that and `thp:always` | 2.07, 1.93, 1.96, 1.69, 1.93, 1.87 | 1.91 | 1,293 | 30 to 220 |

Keeping memory for longer gains nothing by itself. Huge pages gain 7%, and no fault waited for compaction, but the machines were minutes old and their page caches not full. So the default stands, and the manual names the setting.
