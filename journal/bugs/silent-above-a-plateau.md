# Aircraft with no altitude had no reports above a plateau

**Found by** an independent tester (a model): `silent_above_a_plateau`. 0.3.0 reported them, since it did not look for rivals.

**How it showed.** With every station 1,650 m up, 12 of 48 Mode S and 31 of 48 Mode A/C aircraft that flew 1,500 to 2,000 m higher lost over half of their reports, as `ambiguous`.

**Cause.** Only a place under -600 m was ruled out, so the image 2 km under the plateau was a lasting rival.

**Fix.** Where an airport is near, the ground is taken to be at most 1,000 m below the lowest site around (`ground.h`). That decides only between places that the timing cannot tell apart.
Then 1 and 5 of 48 were lost; at sea level it is 0 and 2. The script lists its airport at height 0, and must be given the true height to pass.

**Tests.** `Solver.AnImageUnderAPlateauIsNoRival`, `Solver.TimingThatIsDecisiveOutranksTheGround`, `Sites.OnlyAnAirportWithNoLowSiteNear...`.

**Cost.** An aircraft with no altitude in a gorge that deep may be placed at its image, if the stations lie in one plane. Its height is withheld.

**Not taken.** The heights of the stations alone: they may all be on summits, with aircraft in the valleys or over the sea.
