# One station's reflector cost Mode A/C aircraft their reports in every direction

**Found by** an independent tester (a model): `one_reflector_silences_far_aircraft`. It came with [the doubt of unsampled directions](heavy-standing-multipath.md).

**How it showed.** On a ring of 8 to 10 stations, of which one had an echo of 200 ns, Mode A/C aircraft 55 km out had 6 to 50% of their reports, under a fit verdict.

**Cause.** Few directions had been sampled, so that one echo set the mean square, which was added to every other direction of every station. Mode A/C is never sampled, so the doubt stayed.

**Fix.** The two roughest stations count as at most six times the third. It takes three to show that a network is rough. Those aircraft now have 99 to 100% of their reports after the first quarter of the run.

**Test.** `EchoMap.OnlyReflectorsAtSeveralStationsCastDoubtOnTheRest`.

**Cost.** Under heavy multipath, on twelve new maps, the worst ellipse held 91.6% with 60 aircraft (was 92.0) and 83.3% with eight (was 83.2).

**What failed.** Leaving out the roughest station cost those ellipses 2 points. Doubting a station's other directions by its own echoes raised the p95 by a seventh.
