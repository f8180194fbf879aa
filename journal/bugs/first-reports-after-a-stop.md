# Some of the first reports after a stop are wrong

**Open.** Found by an independent checker (a model), in the drill `flicker` on `faulty-time-sources.toml`: four reports were 218 to 397 m off, in ellipses of 33 to 66 m, just after a stop of 6.6 s.

**How often.** Seeds 8301 to 8312 of that network were solved with five stops of 3 to 7 s each. The 60 stops, of 600 aircraft, gave 12 reports over 150 m off.
Those that were looked at were 150 to 240 m off, on four or five stations, and within 0.3 s of the end of a stop. Most were on trusted GNSS, and none came twice running.

**Cause.** A track that was unheard for 3 s allows for a turn, so its next fix is reported with no other to check it. Whether an echo or a coasted clock spoilt those fixes is not established.

| tried | wrong in the 60 stops | cost |
|---|---|---|
| Use a clock that aircraft time only after three replies, following 3 s of silence (commit f4f250cd) | 14, though the test's three went | 0.3 point of delivery in those runs |
| After a gap of 3 s, a Mode S track waits for a second fix, unless three stations are to spare (commit ebd4ede2) | 3 | 0.55 point. LocaRDS falls from 71.7 to 69.4%. |

The second is the likely mend. It changes Mode S tracks on every network, and was not run on any other test or campaign, so it is not in the release.

**Test.** `KnownBug.SomeOfTheFirstReportsAfterAStopAreWrong`.
