# What is left outside the engine

**Problem.** The customer's peak on three nodes should take 0.55 of 0.6.0's CPU, and took 0.86. Half of that is outside the engine. [An earlier look](outside-the-engine.md) had taken the largest things, and this one sought the next.

All runs had a connection for each station, on a virtual machine with two to three times as much work as cores. That makes all code slower by up to half, so only figures from one pair of runs compare. Kernel samples were put down to their system call.

## Where it goes

`peak-corridor` on three nodes, side by side, in cores from the twelfth second on. The second column ran under the profiler.

| | 0.6.0 | with ticks of 50 ms | limit | how the limit is counted |
|---|---|---|---|---|
| computing and fits | 0.84 | 0.65 | 0.46 | Three times a replay of the same recording, on one thread. |
| the nodes' own threads, and etcd's tunnel | 0.34 | 0.29 | 0.03 | 15 packets a node and tick at 13 µs, 22 wake-ups at 10 µs, and 33 ns a reception. |
| stations' threads | 0.18 | 0.13 | 0.03 | [7 µs](station-connections.md#the-floor) a station and tick. |
| disks and packing | 0.13 | 0.09 | | |
| etcd, console and gauge | 0.06 | 0.07 | | |
| **all** | **1.54** | **1.23** | | |

No function has 3% of an own thread. In each tick it waits for events 35 times, writes 15 packets and reads 14, and I take it that each time its code and data have left the cache:
a small TLS record costs 7 µs at each end, of which the cipher needs 0.2. The machine has no counters that could confirm it.

With the engine's gains of the same day and no profiler, a later pair took 1.02 cores for 1.54. **That is 0.66, and the aim is missed.** Its median age was 131 ms for 102.

The engine is 1.4 times dearer in a node than in replay. Of the 0.19 core, sleeping and waking are 0.03, encoding results 0.02, and the allocator 0.01. The rest is the same functions running slower, which I take for cold caches. No thread spins.

## What each change gave

| change | by itself | kept |
|---|---|---|
| [Ticks of 50 ms](tick-length.md#50-ms-from-120-stations) at the peak | 0.84 of all CPU | yes |
| A run's frames are looked up in three passes, each fetching what the next needs, and the sections' ends are fetched ahead | Reading and adding a reception 27.7 to 21.7 ns, sealing 14.7 to 11.5, packing 4.2 to 3.1. About 0.05 core on `nation`. Two programs shared one core, with the cache emptied before each block. | yes |
| The newest cuts are found from the top of the chain | It was 1.3% of the own thread, and is 0.7%, in profiles of different loads. | yes |
| [Half the keep-alives](groups-of-three.md#groups-save-no-messages) | By count, a tenth of a large cluster's packets. Not timed. | yes |
| Ticks of 75 ms | 0.91 and 0.90, for 28 ms of median age | No. That passes 150 ms. |
| A thread for each 10 ms of a step, and not each 2.5 | 0.97 and 0.98, of which half was the fits' noise | No. It would lengthen a large load's ticks. |
| Huge pages | 0.94 and 0.92, the second against a run under the profiler. An eighth of the page faults, and up to 13% more memory. | No. Asking for them makes a fault wait for compaction, which a machine with free memory cannot show. |

## Weighed, and not built

| | at most | why not |
|---|---|---|
| Raw floats and arrays in the encoding | Floats are raw already. All encoding and decoding of results and states is 4% of the computing threads. | Half of that is 1% of a node. |
| Results sent once | They are. Other copies send digests. | |
| Decoding and sealing on other threads | No CPU. | They are 33 ns a reception, or 0.07 core on each of two survivors of `nation`. |
| Our own TLS records | 28% of the stations' threads, and 17% of the own threads on twelve nodes | [As before](hand-overs.md#weighed-and-not-built). It is the largest thing left. |
| Slower heartbeats in etcd | 3% at the peak | They set how long an election takes. |
| A load generator five times cheaper than a live simulation | A tape takes 0.55 core for a million receptions a second here. Reading the tape and encoding are a quarter of that, and sockets, TLS and waiting half. | With the tape free it would still miss, while each station has a real sender. |

`continent` on 24 nodes could not be measured: with five cores to be had, its handshakes never ended. The peak's traffic on twelve nodes took 2.5 cores, half of it in the own threads.
Each of 24 nodes also calibrates all 2,200 clocks and loads every fit, which no change here touches.

## One save is still in the reports' way

On separate machines with `nation-attacked`, the calibrator's save usually took 10 to 45 ms. At tick 640, 32 s after a cold start, it took 94 to 249 ms on all six nodes of two runs, and up to 152 at the next two.
Every node saves in the same tick, and neither its next tick nor the publisher goes on meanwhile, so a third copy hides nothing. My guess is the evidence and findings of the first fits, which are encoded then. It is not traced.
