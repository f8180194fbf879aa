# Stamps in whole samples were taken for jumps

**Found by** an independent tester (a model): `field/coarse_stamps`.

**How it showed.** With stamps in steps of 417 ns, the 95% ellipse held 78 to 89%, and sound clocks were said to have jumped.

**Cause.** Filters began with 30 ns of noise, and such stamps have 120.

**Fix.** The step is found from the gaps between a station's stamps, and its rounding counts as noise from the start.

**Test.** `ClockFaults.StampsInWholeSamplesAreNoJumpsAndHaveHonestVariancesFromTheStart`.

**Cost.** None that was measured.
