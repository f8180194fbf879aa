# Resuming skipped the ticks that had no reports

**Found by** an independent tester (a model): `clients/display_misses_track_end` and `clients/catch_up_skips_ticks`.

**How it showed.** After 7 s without its link, a display never got the end of a track, and gave the next aircraft another number than other feeds. A file
that caught up from disk lacked most track ends and half of its status messages.

**Cause.** A subscription named only a `seq`, and each read from disk started at the tick that held the next report.

**Fix.** Version 3 of the subscription names the tick too, and a node reads on by tick, for older consumers as well. A node that lacks such ticks
goes on past them; the merger then tries the others for a second. Serving every subscription from the tick after its last report would have
needed no new version, but would send a whole quiet night again at each reconnection.

**Test.** `Feed.BringsEveryTickFromDiskAndAcrossBrokenLines`, `Publishers.TicksWithNoReportsAreTakenFromOneThatHasThem` and
`Publishers.TicksWithNoReportsThatNobodyHasDoNotStopTheFeed`.

**Cost.** A feed of this release needs nodes of this release. Ticks that no node has delay a feed by 1 to 2 s. A feed of 0.3.0 still skips at a reconnection.
