# Partly open: a lasting delay before every agent dates reports late

**Found by** an independent tester (a model): a variant of `t2/late_backhaul_misdates`.

**How it showed.** With a steady 0.7 s between every receiver and its hand-over, airliners are 170 m off. It takes a file whose links are all that
slow, or agents that read distant receivers.

**Cause.** Stamps that were over 300 ms behind all hand-overs were taken to be slow.

**Fix.** Disciplined stamps are believed up to 750 ms behind. They are believed further by as much as the links were seen to fall behind: a step back of the stamps would have shown, unless they had a gap.

**Tests.** `UtcTie.DisciplinedStampsAreBelievedOverLinksThatAreAllLate` and `OverLinksThatAllFallBehindForGood`.

**Still open** from a cold start, and no rule can mend it. Take a world whose stamps are right and whose links all take d longer. Let everything in it happen d later, with prompt links
and stamps that are d slow. Every stamp, hand-over and tick is the same in both, since nobody knows when a beacon or an aircraft sends. That the clocks agree with each other holds in both too.

So the likelier is chosen. Below 750 ms it is the links: such links exist, and disciplined clocks hardly all err by a part of a second. Above, it is the stamps: GPS time can be whole seconds off,
and an agent beside its receiver has no such delay. The other world of each pair is `KnownBug.DisciplinedStampsThatAreAllALittleSlowAreBelieved` and `ALastingDelayBeforeEveryAgentFromTheStartDatesReportsLate`.
