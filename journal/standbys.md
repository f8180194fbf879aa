# Two running copies and a standby

**This design is not in the product,** which runs three copies. It is commit 7a127843, and the text below describes that commit.
It is speed work, which had to wait while wrong answers were open. It has also not been through the whole fault suite, and in one simulated kill a unit started from the checkpoint, for a reason that was not traced.

**Problem.** Three quarters of a large cluster's CPU was the engine, run three times. Two copies are needed to agree. The third only made a failure invisible.

## Where the standby gets its state

A node that fails leaves up to 3 cores of work. The standbys must compute it again from their states, while reports wait.

| option | verdict |
|---|---|
| The last checkpoint. | Up to 4 s old: about 0.7 s of waiting on four machines at `nation`, and 2 s on six full ones (estimates). Not built. |
| The survivor's present state. | Quickest, but a fault in that state would then agree with itself. Not built. |
| A snapshot each second, sent to the standby. | 53 MB/s on `continent`, nearly all of it unused. Not built. |
| **A snapshot each second, of which only the digest is sent.** | Both copies keep it. After a failure the standby fetches it from the survivor, and checks it against what the dead node had said. |

The units take four turns, so the mean snapshot is 0.5 s old. The standby is sent its input all the time, as a third copy was.
The planner estimates each take-over from the units' costs and sizes, the link's speed and the round trip, and keeps a third running copy of whatever would not fit in 200 ms.

## When it wakes

Silence shows a dead node in 80 ms. A slow node or a cut link shows only in results, so each reader names the nodes whose results are 100 ms behind the first.
On a loaded cluster that names half the nodes, and waking all their standbys would overload it. So only one slow node is stood in for at a time, unless reports stand still.

## Both designs

`lane_copies = 3` is the old design, so both are the same program. The peak (seed 8301) for 60 s, with the first node killed for good. Each pair ran side by side, once, on a machine with twice as much work as cores.
These runs still had the first fault of the next section.

| nodes | running copies | cores | of which computing | worst 5 s | median age | oldest report |
|---|---|---|---|---|---|---|
| 4 | 3 | 1.33 | 0.70 | 99.85% | 86 ms | 350 ms |
| 4 | 2 | 1.20 | 0.56 | 99.84% | 87 ms | 565 ms |
| 3 | 3 | 0.99 | 0.51 | 99.81% | 85 ms | 337 ms |
| 3 | 2 | 0.89 | 0.41 | 99.86% | 85 ms | 501 ms |

**Three nodes keep three copies.** With one down, each survivor computes everything in either design, so standbys add no capacity there. They would add a take-over just when the two have least to spare.
That row was run with `kFewestNodesForStandbys` at 3.

## On an idle machine

7a127843 and its base 2e3bb183 ran alternately on 32 cores, three times each, with `bench/live_cluster.py` for 25 s from a cold start.
`nation` (seed 9503) had four nodes and a connection for each station, and `continent` (seed 9504) five nodes and shared connections. The kill took a voter for good, at 15 s.

| load | running copies | cores | ratio of medians | worst 5 s of all, % | median age, ms | p99, ms | oldest, ms |
|---|---|---|---|---|---|---|---|
| `nation` | 3 | 14.3, 14.6, 13.8 | | 99.30 | 88, 90, 87 | 255, 259, 255 | 407, 463, 736 |
| | 2 | 13.0, 12.4, 12.4 | 0.87 | 99.35 | 92, 92, 94 | 262, 259, 263 | 724, 425, 663 |
| with a kill | 3 | 14.0, 14.1, 13.6 | | 99.38 | 90, 90, 90 | 260, 266, 256 | 448, 412, 629 |
| | 2 | 12.8, 10.8, 12.4 | 0.88 | 99.31 | 99, 145, 98 | 280, 542, 280 | 468, 741, 517 |
| `continent` | 3 | 9.8, 10.7, 10.4 | | 99.79 | 94, 95, 94 | 160, 160, 162 | 285, 303, 298 |
| | 2 | 8.5, 9.2, 8.4 | 0.82 | 99.80 | 94, 95, 95 | 159, 161, 158 | 286, 726, 356 |
| with a kill | 3 | 10.4, 10.1, 9.7 | | 99.80 | 96, 96, 94 | 168, 175, 169 | 306, 319, 339 |
| | 2 | 8.6, 9.5, 8.6 | 0.86 | 99.80 | 97, 99, 96 | 233, 238, 209 | 429, 464, 413 |

The host was contended during the standby's second round. No run broke a promise, and memory was within 5% by the medians. Export and replay were not checked.

The standby saves 13 to 18% with no fault. It adds 4 ms to `nation`'s median age, and about 110 ms to `continent`'s oldest report through a kill.
Each take-over had spare cores here, so these runs do not show what it costs on full machines. Alone, it would not bring the cluster back to the CPU of 0.4.0.

## What went wrong

- **The standby asked the dead node for its snapshot,** half the time, and waited 200 ms. Asking the other took a simulated kill's silence from 320–370 ms to 120–160.
- **Catching up tick by tick** cost 80 jobs on each node. At 90% load all 20 simulated runs then put traffic off. Now each thread takes its units through all the ticks in one job, which left 14.
  The rest went with the other mends here, with slower moves on busy nodes, and with not counting a take-over as an overload.
- **A unit that had moved counted as running while 12 ticks behind.** With three copies that was harmless. With two, the old copy let go and reports waited.
- **A new standby with no snapshot yet started from the checkpoint,** though the old standby was still ready.
