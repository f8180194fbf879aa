# An agent stayed with a flapping gateway

**Found by** the simulation: seed 5707720 at 24e9d07d, the one failure of 10,000.

**How it showed.** One of three nodes, 40 ms apart, lost all its links every few tenths of a second. An agent waited 1,104 ms for receipts, where the limit is 800. Nothing was lost.
I suspected the lease, since etcd's leader was the one that flapped. But a trace showed no gap over 170 ms between cuts.

**Cause.** Each time that the gateway came back it saved a little, and so won the [contest](../resending.md) as the preferred one. Between distant sites a rival takes too long to win first.
Three contests spent the budget in half a second. After that an agent left only a gateway that was silent or saved nothing, and this one trickled.
The seeded runs seldom draw distance and a long flap together. Given both, a third of the runs were over the limit.

**Fix.** With no budget, an overdue gateway is also left for a rival that has *overtaken* it: one that saved an upload while the gateway still owed receipts for uploads sent 60 ms earlier.
Neither a stalled cluster nor a queue on the station's own link allows that.

The longest wait in 15 s of flapping, at 40 ms. The first three rows are of 60 seeds, three of which still had backlog from the start and are left out of the counts. The rest are of seeds 1,001 to 1,100.

| also leave an overdue gateway | p90 | longest | runs over 800 ms | verdict |
|---|---|---|---|---|
| if it is twice overdue, and the other's last receipt was prompt | 1,060 ms | | 17 of 57 | Too late. |
| if the other's last receipt was prompt | 643 ms | | 0 of 57 | Nothing bounds what the moves send twice. |
| never, but a second contest within 2 s favours the rival | 1,954 ms | | 16 of 57 | The budget still goes. |
| never (before) | 1,512 ms | 2,635 ms | 31 | |
| if the last rival was prompt, once for each contest | 667 ms | 1,134 ms | 6 | Up to 4.5 points more sent twice when the whole cluster stutters. And on 192 kbit/s it took its own queue for the gateway's, which `TwoCentres.OnANarrowLink…` caught. |
| **if the other has overtaken it** | 657 ms | 1,037 ms | 2 | Chosen. In 15 patterns of a stuttering cluster, at most 0.5 point more is sent twice. |

With no distance the longest wait of those seeds was 243 ms before any change.

**Test.** `Gateways.WithNoBudgetLeftOneThatFallsBehindIsLeftForARivalThatOvertookIt` waits 1,551 ms without the change.

**Two more causes,** from traces of the runs that remained. Between distant sites a contest needed 0.9 s of the budget of 1.5 s, so an agent sat with most of that unspent. While the trouble is new, it now needs only enough to send everything once more.
And a trial of a better gateway could spend the whole budget while the cluster started. None now begins unless the gateway in use is saving.

**Open.** That leaves 2 runs of 300 over 800 ms, where there were 9 (`KnownBug.AFlappingGatewayBetweenDistantSitesCanHoldUpReceipts`). In those traced, the flapping gateway won contests until the budget was truly gone.
