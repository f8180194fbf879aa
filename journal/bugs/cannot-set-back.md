# Tick time was never set back once the last report had expired

**Found by.** An independent tester (a model): `recovery/cannot_set_back`.

**How it showed.** After a start with clocks an hour ahead, there were no reports for that hour.

**Cause.** Time may not go back before the newest report, whose time was sought only in the stored reports.

**Fix.** Time never goes back before a report, so any later tick's time bounds it. The oldest stored publication after it stands
in. That cannot help if the clocks were ahead for longer than reports are kept.

**Tests.** `TickTime.IsSetBackThoughTheLastReportIsStoredNowhere`.

**Cost.** None.
