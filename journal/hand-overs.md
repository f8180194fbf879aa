# Messages, and hand-overs between threads

**Problem.** Half of the CPU at the peak does not depend on the traffic, and 24 nodes with no traffic took 3 cores. The aim was 0.65 of 0.4.0's CPU at the peak on three nodes.
**It was missed.** Side by side, the ratio was 1.25 before this work, and 1.18, 1.19 and 1.23 after it. At f330762a it was 1.17 in each of three runs, with a median age 2 to 3 ms above 0.4.0's. The extra CPU is the engine's.

All runs shared eight cores of a busy virtual machine. CPU is that of all nodes and etcd, from the twelfth second on, with a connection for each station on three nodes.

## Where it goes

Shares of all samples, with the peak's traffic, after the first two changes below:

| | 3 nodes | 24 nodes |
|---|---|---|
| computing, and fits | 53% | 30% |
| the node's own thread | 25% | 59% |
| · in the kernel | 9% | 23% |
| · the cluster's logic | 6% | 11% |
| · OpenSSL | 2% | 8% |
| · connections and Asio | 2% | 6% |
| the stations' thread | 12% | 3% |
| · writing receipts | 4.5% | |
| · OpenSSL | 3.3% | |

On 24 nodes each pair has two packets each way in a tick, a part and results, and heartbeats ride with the part. So there already is one write to a peer in each phase.
A packet costs about 60 µs at both ends together. No function has 1% of the samples. One that only adds two sizes has 0.4%, which points to cache misses: each connection is touched twice in 25 ms.

## What each change gained

Each is one pair of runs, side by side.

| change | load | before | after |
|---|---|---|---|
| One `advance()` for all the messages of a turn | 24 nodes, idle | 2.78 cores | 2.69 |
| That, and a thread for each 2.5 ms of a step and not each 0.6; helpers only for a tile of over 1.5 ms; no system call to time a short step | the peak, 3 nodes | 1.29 cores; 2,300 wake-ups of compute threads a second; median age 83.5 ms | 1.22; 1,200; 84.0 ms |
| [Two arenas](allocator.md#two-arenas) | the same | | 1 to 3% less |

I had expected far more of the first. With 24 nodes a turn of the loop reads only a few messages.

A simulated retirement at 90% load then put traffic off for one tick. Without the first change it did so on 3 of 80 seeds, and with it on 1, so the change had only moved the dice.
In three of the four, a burst's lag passed 375 ms before the gateways had had their time to end it. Starved gateways now get the whole 200 ms, and all 80 passed. In the fourth the burst lasted longer than that, which can still happen.

## One live connection for each pair

Each direction has its own connection, so no acknowledgement can ride with a message, and each receiver sends ten keep-alives a second. I expected sharing one to halve the packets, and save 7% on 24 nodes.
Commit cfb5a641 has it. Each row is one pair of runs, side by side.

| | packets a second | with it | cores | with it |
|---|---|---|---|---|
| 24 nodes, idle | 74,000 | 56,000 | 2.87 | 2.70 |
| 12 nodes, the peak, stations' packets included | 37,000 | 32,000 | 2.81 | 2.78 |

**It lost.** That is 1% under load, and a node's live messages would depend on another's dialling. It passed the port's tests, and was not put through the fault suite.

## Weighed, and not built

| | at most | why not |
|---|---|---|
| Records encrypted by the bare cipher, after OpenSSL's handshake | 5% at the peak; 9% on 24 nodes | It is our own TLS record layer, with key updates and alerts. Over half of that share is in libcrypto, which would still be called. |
| The console's picture only for a viewer | 1.3% | The metrics count missed reports from the same table of aircraft. |
| Slower heartbeats in etcd | 3% at the peak | They set how long an election takes. |
| Nodes that do not vote sync cuts less often | 3% on 24 nodes | How far a node has synced is also how others judge its links. |

## Idle cores while load is shed

Nodes of four cores left 15% idle while they put traffic off. Here, three nodes with `continent` made half of the reports on 3.7 of eight shared cores. **It is not traced.**
My reading is the [window of credit](credit.md): one late tick drops the share to 4%, and while a node computes over half the time it reopens by about 12% a second. A log of each tick's share beside each node's CPU would tell.
