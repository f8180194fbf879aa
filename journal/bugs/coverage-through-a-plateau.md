# `wam coverage` saw through a plateau

**Found by** an independent tester (a model): `provider5/coverage_on_a_plateau_sees_through_the_ground`.

**How it showed.** With no terrain file, a network on a plain at 600 m covered 52,000 km² at 200 m under the ground.

**Cause.** The surface that sets the horizon was never put above the highest sea, 86 m.

**Fix.** It follows the lowest antenna at any height, unless an airport shows lower ground.

**Test.** `Coverage.APlateauSetsTheHorizonAsTheSeaDoesUnlessAnAirportLiesBelow`.

**Cost.** Stations that all stand on hills, with no airport or terrain file, get too small a map.
