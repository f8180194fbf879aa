# An ASTERIX file that caught up had no NOGO for a stop

**Found by** an independent tester (a model): `asterix_file_lacks_the_outage`.

**How it showed.** The nodes and the feed lost power together for 15 s. The file had no NOGO for that time, and a replay had 15.

**Cause.** Only replay made NOGO from a gap between ticks. A file got it only from the feed's own clock.

**Fix.** A file gets one for each second between two ticks that it has not been told of, counted from its bookmark. That [had two faults of its own](nogo-told-twice-or-ahead.md).

**Test.** `FanOut.AFileThatCatchesUpIsToldOfEachSecondOfAStopOnce`, which failed before.
