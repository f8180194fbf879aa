# A low aircraft that crossed a straight coast was never reported again

**Found by** an independent tester (a model): `silent_after_crossing_the_coast`. It came with [the fix for wrong roots](wrong-roots.md).

**How it showed.** At night, 16 of 36 aircraft at 250 m stayed `ambiguous` from the coast to 13 km offshore.

**Cause.** Near the level of the stations, a fix with no rival counted as no proof, because an image in their plane may have merged with it. With an unlearned height map
that held for every fix of a low aircraft, also where the rival had been its image in their line. And a rival that was no longer seen never faded.

**Fix.** That exception holds only for a rival that lay mostly above or below. An unseen rival fades by 0.5% at each fix.

**Test.** `ModeSIdentity.ALowAircraftIsReportedAgainOnceItIsClearOfALineOfStations`.

**Cost.** On 12 new coasts, reports rose from 8,541 to 11,596 (0.3.0: 12,260), with one over 150 m off either way. In 60 new valleys with no altitudes they rose from 9,990 to 10,594,
and those over 150 m off from 5 to 32 (0.3.0: 7,990 of 24,728).

**What failed.** Without the fading, a last rival in the plane still silenced a track for good. Fading by 2% gave 43 over 150 m in the valleys.
