# One congested link between two nodes silenced the feed

**Found by** an independent tester (a model): `slow_link_between_two_nodes`. It came with [the fix for full links](full-links-stayed-full.md).

**How it showed.** At the peak, 3 Mbit/s between two of three nodes gave silences of 1.8 to 2.3 s in 3 of 5 runs. Cutting that link was invisible.

**Cause.** A block was never fetched while its gateway's earlier ones still arrived, however late. Both ends of the link lagged by its queue, and a result needs two nodes.

**Fix.** While another node's publisher waits for results, it is fetched from a holder whose heartbeats are 200 ms fresher than the gateway's.
In two runs the longest silence was then 110 ms, and no report was late.

**Test.** `NarrowLinks.OneThatIsCongestedBetweenTwoNodesIsBypassed`.

**Cost.** The third node's links carry those blocks too.

**What failed.** A detour for any tick kept a returning node's own link full, on 7 of 12 seeds of `NarrowLinks.ANodeThatReturns...`: a light stream on a full link looks quick.
A detour after 150 ms of waiting failed on 2, and one for any unpublished tick on 1.
