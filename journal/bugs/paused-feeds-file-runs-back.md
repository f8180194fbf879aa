# The ASTERIX file of a paused feed runs back in time (open)

**Found by** an independent tester (a model), on real processes. Release 0.5.0 has it too.

**Recipe.** Pause a feed that has an `--asterix-file` for 10 s, by SIGSTOP, while the cluster runs. The file gets a NOGO that is dated at the end of the pause, and then the ticks that waited. So its time goes back by 10 s, and a second in which the cluster was fit has a NOGO. That was so in 5 runs of 5.
If the cluster stops during the pause, the file lacks the NOGOs up to that date: it had 4 of 10.

**Cause.** As the feed goes on, `watch_for_silence` runs before the waiting bytes are read. It takes the feed's own pause for the cluster's silence, and moves `told_until_` to the present, so that no earlier stop is told.

**Tried.** Nothing yet.

**Tests.** `KnownBug.APausedFeedsFileHasANogoAheadOfTheTicksThatWaited` and `KnownBug.APausedFeedsFileLacksTheNogosOfAStopDuringThePause`. They call `FanOut` in the order that a paused feed does, so they would not notice a fix in `Subscription` alone.
