# A lasting delay before every agent dates reports late

**Found by** an independent tester (a model): a variant of `t2/late_backhaul_misdates`.

**How it showed.** With a steady 0.7 s between every receiver and its hand-over, airliners are 170 m off. It takes a file whose links are all that
slow, or agents that read distant receivers.

**Cause.** Stamps that are over 300 ms behind all hand-overs are taken to be slow.

**Still open.** The input is the same as that of [slow stamps](stamps-behind-utc.md), so no rule can get both right. An agent beside its receiver does
not have the delay, which is why the agents are believed.

**Test.** `KnownBug.ALastingDelayBeforeEveryAgentDatesReportsLate`.
