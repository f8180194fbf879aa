# Spoofed ADS-B kept free clocks from starting

**Found by** an independent tester (a model): `spoofed_sky_blocks_free_clocks`.

**How it showed.** With 14 of 20 aircraft spoofed at a cold start, two skies of three had no report.

**Cause.** Two thirds of the last 24 clues had to agree.

**Fix.** A clock that is not known at all may also be found by 12 of the last 48, from three aircraft. A known clock is still moved only by two thirds. No report rests on either. The script's skies deliver 100%.

**Test.** `TimeSources.FreeClocksStartThoughMostClaimsAreFalse`.
