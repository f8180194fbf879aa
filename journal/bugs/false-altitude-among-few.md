# A false altitude moves an aircraft that few stations hear (open)

**Found by** an independent tester (a model), [with four stations](false-altitude-among-four.md).

**How it showed.** Of 2,400 random flights under four to seven stations, four in five had an encoder that was 300 to 3,000 m off. They gave 344 reports over 150 m off, and up to 1.6 km.

**Cause.** The gate weighs a false altitude only for Mode S and four stations. It goes by the slopes at the false height, which near the stations' level say nothing of the true one.

**Tried.** In every fix with an altitude, the gate was given untested threats of 300, 1,000 and 5,000 m, each by the exact change in every range. That left 78 of the 344, and cost the sound flights 2% of their reports.
Limited to seven stations it cost `peak` 0.03 point. It was not kept: `SlowLinks.AModeAcReplyWaitsForItsFifthStation` and `TimeSources.EditsCostNoClock…` failed in that build, for reasons not traced.
Widening the fault's size in place of the exact ranges gained nothing.

**Test.** `KnownBug.AFalseAltitudeCanStillMoveAnAircraftThatFewStationsHear`.

The two tests that failed beside that trial also failed without it, so it deserves another.
