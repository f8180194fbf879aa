# Free clocks with coarse stamps never started

**Found by** an independent tester (a model): `coarse_free_clocks_never_start`.

**How it showed.** With stamps in samples of 2.4 MHz, at most 7% was delivered.

**Cause.** Such rounding is 120 ns of noise. A region first took noise for 40 ns, and counted what exceeded 80 ns twenty times, as a fault that replies repeat.

**Fix.** It now finds each station's step from its stamps, as the beacons' cells do. The rounding is the least noise, and is no fault. The script's three skies deliver 100%.

**Test.** `TimeSources.FreeClocksStartWithStampsInWholeSamples`.
