# An ASTERIX file had a stop's NOGO twice, or an hour of it ahead

**Found by** an independent tester (a model): `restarted_feed_repeats_nogo` and `playback_is_empty_after_a_corrected_clock`. No release had it.

**How it showed.** A feed that restarted during a stop of 20 s wrote all its NOGO again, so the file's time ran back. A node that started an hour fast for 6 s gave 3,614 NOGO, dated over the next hour.

**Cause.** [Catching up](asterix-file-lacks-the-outage.md) counted from the bookmark's last tick, not from what the file had been told. It took any step of tick time for a stop.

**Fix.** The bookmark keeps how far a silence has been told. A stop is no longer than the time that has passed here since the last tick was made, and the mark follows tick time when that is set back.

**Cost.** A file that resumes gets its NOGO only with the next tick, which shows whether the cluster ran meanwhile. [An exception for quick restarts](nogo-came-before-earlier-reports.md) failed. To go on from the present at once left a whole outage untold (the tester's `outage_has_no_nogo`; `FanOut.AFileThatResumesBeforeTheCluster…`). A feed that resumes just before a fast tick, like a replay, has [no measure of the stop](a-step-of-tick-time-reads-as-a-stop.md) but the ticks.

**Tests.** `FeedFiles.test_a_feed_that_restarts_in_a_stop_tells_no_second_of_it_twice`, `FanOut.AStepOfTickTimeIsNoStopAndHidesNoLaterOne`.
