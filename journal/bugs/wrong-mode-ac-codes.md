# Wrong Mode A/C squawks and altitudes (reduced, still open)

**Found by** `bench/accuracy.py` (N11).

**How it showed.** In 17 runs of `formations`, 0.24% of squawks and 0.13% of altitudes were wrong.

**Cause.** A wingman adds its pulses, or a track takes a neighbour's replies, and the code went out with the first report that believed it.

**Fix.** [A code is stated once it is repeated](../../docs/publishing.md#probation), and an emergency code at once. Those runs now have 0.10% and 0.12%.
Two ordinary days have no wrong squawk for 4, and as many wrong altitudes as before.

**Test.** `OnProbation.ANewSquawkIsStatedAtItsThirdReportRunning`, `AnAltitudeThatLeapsIsStatedOnceItIsRepeated`, `AnEmergencyNeverWaits`.

**Cost.** Reports with a squawk: 80.4% for 84.4% there, and 88.3% for 94.7% in the ordinary day's first minute. With an altitude: 91.2% for 91.5%, and 92.5% for 94.7%.

**Tried.** Waiting only beside another target left 0.18% of squawks wrong. The wingman often has no track.

**Open.** An error that lasts is repeated too: `KnownBug.TwoAircraftSideBySideAreOneTargetWithTheSumOfTheirSquawks`.
