# Partly open: a lasting delay before every agent dates reports late

**Found by** an independent tester (a model): a variant of `t2/late_backhaul_misdates`.

**How it showed.** With a steady 0.7 s between every receiver and its hand-over, airliners are 170 m off. It takes a file whose links are all that
slow, or agents that read distant receivers.

**Cause.** Stamps that were over 300 ms behind all hand-overs were taken to be slow.

**Fix.** Disciplined stamps are believed up to 750 ms behind. Links that slow exist, and disciplined clocks that all err by such a part of a second hardly do.
If they did, reports would be dated early by as much; the test of slow stamps now has 900 ms, as its find does, where it had 700.

**Still open** beyond 750 ms. The input is the same as that of [slow stamps](stamps-behind-utc.md), so no rule can get both right. An agent beside its receiver does
not have the delay, which is why the agents are believed.

**Tests.** `UtcTie.DisciplinedStampsAreBelievedOverLinksThatAreAllLate`; `KnownBug.ALastingDelayBeforeEveryAgentDatesReportsLate`.

**Also open.** If the links are all that late from the start and up to half then catch up, those stations are taken for clocks that leapt, and reports stay late
(an independent tester, a model: `links_that_caught_up_are_ignored`; `KnownBug.AMinorityOfLinksThatCatchUpIsTakenForClocksThatLeapt`). 0.3.0 got this right. The cause is the rule that
drops an early minority, which mended a commoner case. A fix to try: a clock that leapt has a stamp that jumped, and these have none.
