# Checkpoints that stay with the units

**This design is not in the product,** where each voter still fetches every state. A profile of 0.4.0 estimated that this stops keeping up at 13 to 18M receptions/s.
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
