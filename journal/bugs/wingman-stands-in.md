# A silent Mode S aircraft was reported from a wingman's replies (open for one that garbling often hides)

**Found by** `bench/accuracy.py` (N9).

**How it showed.** Five reports of no aircraft in `formations` 1700001 to 1700064, each 3 to 10 s after the aircraft's last report.

**Cause.** Any Mode A/C reply at its place stood in for 4 s, and one with its discrete squawk for 11 s. A formation may share such a squawk.

**Fix.** A reply stands in only within 1 s of a Mode S sighting. The older rule holds only where garbling can explain the silence: the clutter is thick, and the
aircraft is new or its sightings have had a gap of 2 s in the last minute.

**Test.** `ModeAc.AWingmanDoesNotStandInForAModeSAircraftThatHasFallenSilent`, `ModeAc.NorAmidGarblingThatHadNotHiddenIt`.

**Cost.** Points of Mode S delivery: under 0.02 in `wam sim`. In the second generator's `corridor_half` and `dense_radio`, the rule of 1 s cost 0.25 and 1.0, and
asking for an earlier gap 0.2 and 0.6 more, on three seeds each.

**Tried.** No exception for clutter costs 2.8 and 6.6 points there. An exception for discrete squawks alone costs 0.75 and 1.5. Ending the exception after five prompt
sightings cost 1.6 in `dense_radio`, where the rule above cost 0.7 on the same seeds: an aircraft that is heard in bursts often has five.

**Open.** For an aircraft that garbling often hides, silence says little, and a wingman's reply is the same as its own:
`KnownBug.AmidGarblingAWingmanStandsInForAModeSAircraftThatWasSeldomHeard`.
