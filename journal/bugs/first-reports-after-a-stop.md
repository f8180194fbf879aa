# Some of the first reports after a stop are wrong

**Open.** Found by an independent checker (a model), in the drill `flicker` on `faulty-time-sources.toml`: four reports were 218 to 397 m off, in ellipses of 33 to 66 m, just after a stop of 6.6 s.

**How often.** Seeds 8301 to 8312 of that network were solved with five stops of 3 to 7 s each. The 60 stops, of 600 aircraft, gave 12 reports over 150 m off.
Those that were looked at were 150 to 240 m off, on four or five stations, and within 0.3 s of the end of a stop. Most were on trusted GNSS, and none came twice running.

**Cause.** Not established. Every clock has coasted, and a track that was unheard for 3 s allows for a turn, so one fix with little to spare is reported with nothing to check it. An echo and a clock's error would both show so.

**Tried.** Using a clock that aircraft time only after three replies, following 3 s of silence. That took the test's three wrong reports to none, but the 60 stops from 12 to 14, and cost 0.3 point of delivery.
Not tried: waiting for a second fix after such a gap, unless two stations are to spare.

**Test.** `KnownBug.SomeOfTheFirstReportsAfterAStopAreWrong`.
