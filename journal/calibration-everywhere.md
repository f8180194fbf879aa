# Calibration on every node, or on a few

**Problem.** Every node runs the same calibrator, which took 0.06 to 0.14 core on the continent. That is the largest piece of work that
stays whole however many nodes there are.

The fits have [since been shared out](calibration-by-region.md). For the clocks, only the first option is built. The second is estimated from [the log of each stage](tails.md), with `headroom` on twelve machines.

| | on every node (kept) | on the three voters |
|---|---|---|
| CPU of twelve nodes, which use 19 cores | 0.7 to 1.7 cores | 0.2 to 0.4, and what the tables cost |
| traffic | the beacons and a sample of the replies, to every node | A clock table is 128 bytes a station, and is made 17 times a second: 4.7 MB/s to each node before the echo maps, and 14 MB/s from each voter. |
| on the way of a report | 5 ms, and the slowest of twelve | 5 ms, the second slowest of three, and one more hop with 280 kB |
| a wrong calibrator | Its node's lanes are outvoted. | It would spoil both copies of a lane alike, so tables would need ballots of their own. |
| a unit that starts in the past | The node has kept its own tables. | They must be fetched, 19 MB for a checkpoint's 4 s. |

A few would save at most 7% of the CPU, and put 14 MB/s on the voters' own threads, which are the busiest. They would not mend the
tails, since calibration's long ticks are the same on every node. Making the calibrator cheaper gains on both counts.
It would pay to look again with some 50 nodes, or with nodes of one core.
