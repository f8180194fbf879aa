# Two running copies and a standby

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

## What went wrong

- **The standby asked the dead node for its snapshot,** half the time, and waited 200 ms. Asking the other took a simulated kill's silence from 320–370 ms to 120–160.
- **Catching up tick by tick** cost 80 jobs on each node. At 90% load all 20 simulated runs then put traffic off. Now each thread takes its units through all the ticks in one job, which left 14.
  The rest went with the other mends here, with slower moves on busy nodes, and with not counting a take-over as an overload.
- **A unit that had moved counted as running while 12 ticks behind.** With three copies that was harmless. With two, the old copy let go and reports waited.
- **A new standby with no snapshot yet started from the checkpoint,** though the old standby was still ready.
