# A corrected clock left a centre late for good

**Found by** an independent tester (a model): `feed5/corrected_clock_leaves_centre_late`. The next failover gave reports 900 ms old, for 250.

**Cause.** A feed lowers its estimate of a centre's time only on a new connection, and asked for one only when it was over 1 s off. A centre counts as late from 250 ms.

**Fix.** A joined feed also asks once it has been 100 ms off for 4 s, beyond the line's round trip. That alone failed the script's `--line`: nothing shows that the way to a centre has become quick. So it also asks every 20 s while the time may be 200 ms off, if a second publisher serves meanwhile.

**Cost.** A new connection to one publisher each time. A centre of one node has no second, so it is asked only while it counts as late and the other is shown. With one node the script gave 854 ms before that, and 299 ms after.

**Test.** `FanOut.OneOfTwoCentresIsAskedTheTimeOnceThatHasGoneBackByLessThanASecond`, `FanOut.OneOfTwoCentresHasAVagueTimeUntilAnAnswerComesPromptly`, `JoinedFile.OnlyACentreThatIsLeftBehindMayBreakItsSoleLineToAskTheTime`.
