# Syncs of 150 ms or more starved a backlog

**Found by** an independent tester (a model): `slow_disks`, after the fix for [slow disks](slow-disks-starved-the-backlog.md).

**How it showed.** With steady syncs of 150 or 250 ms, a backlog drained at 250 to 500 receptions a second, and the status was healthy. With 80 ms it drained at over 12,000.

**Cause.** Both ends took a slow disk for a queue. Slow syncs settle blocks in batches, so the delay swings by more than the 50 ms at which a gateway halves its pace.
And an agent sent one run at a time while receipts were overdue, which beyond 600 ms they always are.

**Fix.** A gateway allows a quarter of the calm delay. An agent allows as long again as saving takes at best, and goes by that alone where saving is always slow.

**Tried.** A longer window in the gateway alone. The simulation then drained in time, and real processes did not.

**Tests.** `ABacklogAlwaysDrains.OnDisksWhoseSyncsLastManyTicks`, `Gateways.ABacklogFlowsWhereEveryReceiptIsSlow`.

**Cost.** On slow disks, or between distant sites, a backlog may add a quarter to the delay of fresh traffic.
