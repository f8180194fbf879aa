# An ASTERIX file had a stop's NOGO before the reports that preceded it

**Found by** an independent tester (a model): `file_dates_nogo_before_its_reports`.

**How it showed.** A feed stopped 2 s before the cluster, and was back within 5 s. Its file got NOGO for the whole stop, and then those 2 s of reports, so its time went back by 16 s.

**Cause.** A feed that was back so soon took it that the cluster had published nothing meanwhile.

**Fix.** That exception is gone. A file that resumes is told nothing before its first tick, and then each second of the stop in its place.

That laid bare an older fault (an independent tester's `resumed_file_misses_a_stop`). A node that is not yet live sends its stored ticks, but not the time. The feed dated the last of them as just made, and took the stop after it for a step of tick time, so the file had no NOGO at all.
A tick now bounds a stop only if the cluster had told the time when it came.

**Cost.** After a feed's restart, the file does not grow until the cluster publishes again. Displays get their NOGO as before.

**Tests.** `FanOut.AFileThatResumesAtOnceInAStopGetsTheTicksThatItLacksBeforeTheStop` and `AFileThatGetsOldTicksBeforeTheTimeIsToldOfTheStopAfterThem`.
