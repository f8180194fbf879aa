# A slow third copy stays ready

**Problem.** With a busy loop beside the third of three nodes, the loss of one of the other two gave 7.8 s of silence. With two loops on its one core it gave 20 s.
The slow node had let go of its units, and computed them again from the checkpoint.

| option | verdict |
|---|---|
| Pace the cluster by its slowest node. | 0.65 s of silence, but 52% delivered for 61%, all the time. Not taken. |
| A standby that holds no units, as in [standbys](standbys.md). | Needs a planner of take-overs, and gives up the third running copy. Not taken. |
| **Start from the snapshots that are being made anyway.** | A node that wants a unit and does not run it is already told the digests of both copies' snapshots, twice a second. It only never used them once a copy was lost. |

## What I thought would be enough, and was not

I expected the snapshots, and full priority for fits, to be the whole mend. The next run still had 3.2 s of silence. Its trace showed three more causes.

1. **The slow node's publisher was 2 s behind before the loss,** and the survivor's needs it as a second. It was not short of work done, but of turns: a tick's job waits for a processor
   on the way out and again on the way back, and beside busy loops that is longer than a tick. It made 30 to 60 ticks a second, whatever they held. So each stage now takes
   up to eight ticks that are already published in one job. A node that spends 9 ms on every job, in the simulation, used to lose its units and now keeps them.
2. **The last resort came too soon.** A unit goes back to the checkpoint if reports stand still for 1 s while somebody asks for its earlier results. The slow node's own publisher
   asked for just those, and got them from the survivor. Now only a request that has been answered in vain counts.
3. **Fits.** The slow node was one of a fit's two makers, and so never asked for it, though both others had it. And overtime was cut to 2 s for the slower of the two
   working nodes as long as three answered heartbeats, even while the third ran nothing. That stopped a healthy node for 1 s.

A thread cannot get its priority back without a privilege. So a fit that a cut needs is begun again on a compute thread, and whichever ends first counts.

## Results

Longest silence as the first node is killed, with the third slowed. Single runs.

| | before | snapshots and priority | all |
|---|---|---|---|
| simulation, 9 ms a job | not run | 1.38 s to over 1.5, in 8 seeds | 0.20 to 0.24 s, in 6 |
| simulation, 60 ms a job until the loss | | | 0.37 to 0.56 s, in 6 |
| half of `nation-attacked`, two cores a node, one busy loop | | | 0.34 s |

With four busy loops on two cores, on a machine that had twice as much work as cores, a run with all but the third mend still had 12.7 s: one fit took the node that long.
A node that cannot keep up with calibration alone is no third copy, and nothing here changes that.

The snapshots cost the two healthy nodes about a quarter of a core each on `nation`, going by the time of a save, for as long as the third lacks all its units. That was so before.

## Memory

Nodes had grown to 6 GB in the collapse. A heap profile of `nation-attacked` on a third of the cores that it needs found no queue without a bound: blocks, results, ballots and
states are all limited in bytes or ticks. What grew was each of the 160 to 360 contexts that a node keeps, which held its own list of the clocks' open faults, 0.7 MB at the
time of the profile. That list is [now shared](open-faults.md) between ticks. I did not reproduce the 6 GB itself.
