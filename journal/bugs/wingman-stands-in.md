# A silent Mode S aircraft was reported from a wingman's replies (open amid garbling)

**Found by** `bench/accuracy.py` (N9).

**How it showed.** Five reports of no aircraft in `formations` 1700001 to 1700064, each 3 to 10 s after the aircraft's last report.

**Cause.** Any Mode A/C reply at its place stood in for 4 s, and one with its discrete squawk for 11 s. A formation may share such a squawk.

**Fix.** A reply stands in only within 1 s of a Mode S sighting. The older rule holds only amid thick clutter, which can explain the silence. All five are gone.

**Test.** `ModeAc.AWingmanDoesNotStandInForAModeSAircraftThatHasFallenSilent`.

**Cost.** Points of Mode S delivery: under 0.02 in `wam sim`, and 0.25 and 1.0 in the second generator's `corridor_half` and `dense_radio`.
That trial also had the rule of five receptions beside a neighbour, which was [dropped](deaf-stations-listed.md).

**Tried.** No exception for clutter costs 2.8 and 6.6 points there. An exception for discrete squawks alone costs 0.75 and 1.5.

**Open.** `KnownBug.AmidGarblingAWingmanStandsInForAModeSAircraftThatHasFallenSilent`.
