# A border with many corners slowed `wam assess`

**Found by** an independent tester (a model): `stress5/detailed_volume_slows_assess`.

**How it showed.** 190,000 corners took 30 s of processor time, against 1.2 s.

**Cause.** Each place was tried against every edge.

**Fix.** The edges are in an R-tree, and only those that meet a ray from the place are tried.

**Test.** `Volumes.ABorderMayHaveVeryManyCorners` and `Volumes.HoldTheirBorderAndPlacesLevelWithACorner` check the
answers. Only the script checks the time.

**Cost.** About 100 bytes for each edge.
