# Spoofed ADS-B keeps free clocks from starting (open)

**Found by** an independent tester (a model): `spoofed_sky_blocks_free_clocks`.

**How it showed.** With 14 of 20 aircraft spoofed at a cold start, two skies of three had no report.

**Likely cause.** Two thirds of the last 24 clues must agree. No fix was tried.

**Test.** None yet.
