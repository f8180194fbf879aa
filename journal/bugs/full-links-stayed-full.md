# A node that fell behind on a full link drew more traffic to it

**Found by.** An independent tester (a model): `sized_links_collapse`.

**How it showed.** At the peak, on the 40 Mbit/s that the sizing table gives, a node's kill gave 5 to 25 s of silence. A node needs 21 Mbit/s,
but after any short delay one was sent over 40, and stayed behind. The next failure was then the second.

**Cause and fix.** These remedies for a loss or a slow node also answered a mere queue:

| before | now |
|---|---|
| A block that was 20 ms overdue was fetched from all its holders, again and again. | Not while its gateway's earlier blocks still arrive, and no holder is asked twice within 1 s. If one lacks it, the next is asked at once. |
| A block was sent again when a store had confirmed nothing for 100 ms. | Only once a later one is confirmed, or after 1 s. The newest is repeated as before, and further stores are tried as soon. |
| A node that was 300 ms behind was sent every output, which is ten times the digests. | Not those of its own units, while its calibration is behind too. |
| It asked for outputs that it was about to make, or had. | It asks only for their digests. |
| A catch-up asked every node for every output, again each 120 ms. | The copies share out the outputs at first. An answer has an end, which is awaited for 1 s. |
| A voter whose own copy came third fetched the checkpoint's states from others. | It waits 200 ms for its own. |

Real nodes behind `tc tbf` at 40 Mbit/s, on a busy machine, one run each: 23 and 5 s of silence before, and 0.17 s after, with the node's return.
At 30 Mbit/s, where agents' resends alone can fill a link, there were still 5.6 s.

A node that returns had [two more causes](slow-return-on-full-links.md).

**Tests.** `NarrowLinks.`, which failed on nearly all of 30 seeds and now passes all, `CatchingUp.WaitsASecond…` and `Gateway.SendsABlockAgainOnlyToAStoreThatHasStoppedOrPassedItOver`.

**Cost.** A lost request for a block is repeated to the same node after 1 s, not 60 ms. A node whose own lane is slow waits up to 60 ms before it asks for another's output.
