# A register that was sent twice at once was dropped

**Found by** an independent tester (a model): `register_sent_twice_is_dropped`. The fix for [a far twin's advisory](advisory-of-a-far-twin.md) had brought it in.

**How it showed.** Under a radar that repeats each question after 1.2 ms, 719 of 2,970 registers were reported.

**Cause.** Arrivals of the two replies were compared as if of one, and put the sender far from the aircraft.

**Fix.** Each station gives one arrival, and a pair whose lag is longer than the way between its stations is not compared. Now 2,903 are reported, as when the radar asks once.

**Test.** `Downlink.ARegisterThatARadarAsksForTwiceIsReported`.
