# Checkpoints that stay with the units

**The first design here is not in the product,** and [the second](#the-second-design-which-is-in-the-product) is. A profile of 0.4.0 estimated that this stops keeping up at 13 to 18M receptions/s.
The design is part of commit 7a127843, and stayed out with [the standbys](standbys.md), for the same reasons. Their timings include it, but on loads too small to need it.

**Problem.** Each voter fetched every state at 30 MB/s before a checkpoint counted. At 32M receptions/s that is 290 MB, so 10 s. Results and blocks are kept for 8 and 6 s, so a node that restarted had nothing near enough to start from.

| option | verdict |
|---|---|
| Fetch faster. | 72 MB/s on each voter's own thread, which also carries cuts and results. |
| Each node saves its own units' states, and voters save only digests. | No voter's folder would be enough for a backup, a restore or a replay, and repair and retention would need a third kind of file. Not built. |
| Always announce the digests at once. | Two failures would then send a small cluster back by up to 16 s, for no gain. |
| **Announce the digests if the states are not all in after 2 s, and go on fetching.** | Small clusters are as before, and the files are unchanged. |

Whoever starts a unit then fetches its state from the nodes that ran it. If both have died or restarted, the voters go back to their last whole checkpoint, as they would after a restart of their own.
The pace rises if a checkpoint would take over 8 s, so one is whole for each turn to save. A cold start has that much more to compute again.

**What went wrong.** After going back, twelve simulated nodes computed 25 ticks a second, and so never caught up. Results are asked for 16 ticks at a time, after a wait of 120 ms.
Units' stretches ended at five different ticks, and each cost a wait. They now all end on multiples of 16.

This has run only in the simulation, where a quarter of the seeds with over three nodes fetch checkpoints that slowly. It has not been run at 32M receptions/s.

## The second design, which is in the product

The first still had every voter fetch every state, only later. On `five-nations` that would be about 250 MB in each 8 s: more than a node's blocks, and twice what the pace of 15 MB/s allows.

| option | each voter fetches | verdict |
|---|---|---|
| Only the voter whose turn it is makes a checkpoint. | a third | Each checkpoint then rests on one machine, and is 17 s old when it appears. |
| Fixed pace, and rarer checkpoints. | 15 MB/s | What there was. From about 20M receptions/s the newest is older than the 640 ticks of results that are kept, so nothing can start from it. |
| **Every checkpoint names the states, and a voter fetches them only on its turn to save.** | a quarter | Checkpoints are fresh at any size, and the files and their turns are unchanged. |

It applies once a checkpoint takes over 30 MB from other nodes, so up to `nation` on six machines nothing changes. A heartbeat says which tick a voter is still fetching, and holders keep that one.
A unit that must start from a checkpoint asks the nodes that run it, and then all others. A node that stops all its stages now keeps its states, which it used to drop.

The price is paid when all three copies of a state are gone. The node that needs it says so, the voters withdraw the checkpoint, and all go back to the last whole one, as they do when the voters restart.
That is up to two periods and the fetching further back. Twelve simulated nodes, nine of them restarted together, were publishing again within the test's 10 s.

With long ticks, six machines that lost power together computed 25 s again. Turns are counted in ticks, one in four was nobody's, and none was taken early in a span. There every checkpoint is now one voter's,
which leaves 8 s and the saving. A voter so fetches a third.

In the simulation the limit is set to nothing. Three voters then joined 3 checkpoints where they had joined 12. With it, 200 seeds of two rounds on five nodes and 60 on twelve passed.
The sizes on `five-nations` are scaled from a quarter of `nation`, and not measured.
