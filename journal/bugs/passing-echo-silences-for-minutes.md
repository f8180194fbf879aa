# An echo that has ended, or coarse stamps, silence an aircraft that four stations hear (open)

**Found by** an independent tester (a model): `passing_fault_silences_for_minutes`. It is a cost of [the watch on echoes](echo-that-begins-with-a-misfit.md).

**Recipe.** Four stations hear an aircraft, and one of them is 150 or 300 m late for 4 s. Of 46 aircraft, four then had no report for 56 to 178 s. None was wrong.
In the test's worlds, with an all-call each second and an altitude every five, 25 of 80 are silent for over 25 s, and 16 until the run ends 105 s later.

With no echo, stamps in steps of 500 ns at half of the stations cost 14% more reports than before that watch, and steps of 250 ns cost 5%. The test shows such silences only where calibration underrates those stations' noise.

**Cause.** `EchoWatch` withholds them. With its doubt ignored, the longest silence of 24 worlds is 5 s after the echo, and 12 s with the steps, where it is 105 and 115 s.
By reading, a suspect that has stayed for 1 s lasts 5 minutes, unless eight replies in a row deny it. The step back counts only against a course under 6 s old, and four stations can otherwise seldom deny an echo. No fix has been tried.

**Tests.** `KnownBug.AnEchoOfFourSecondsSilencesAnAircraftThatFourStationsHearForMinutes` and `KnownBug.CoarseStampsPassForAnEchoAndSilenceAnAircraftThatFourStationsHear`.
