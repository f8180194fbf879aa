# Links that caught up were taken for clocks that leapt

**Found by** an independent tester (a model): `links_that_caught_up_are_ignored`. 0.3.0 did not have it.

**How it showed.** All links were 2 s late from the start, and then up to half caught up. Those stations were dropped, and reports stayed dated 2 s late.

**Cause.** The rules against [clocks that leap ahead](clocks-whole-periods-ahead.md) dropped every minority with early hand-overs.

**Fix.** An early station counts once a slower one has agreed on a transmission that it heard early. Only under a beacon with an exact period can a clock that leapt do that, so only there is it found anew.

**Test.** `UtcTie.AMinorityOfLinksThatCatchUpPutsReportTimeRight`.

**Cost.** None that was measured.

**Not taken.** Looking for a jump in the stamps: a link that drops its backlog has one too.
