# Wrong Mode A/C squawks and altitudes (reduced, still open)

**Found by** `bench/accuracy.py` (N11).

**How it showed.** In 17 runs of `formations`, 0.24% of squawks and 0.13% of altitudes were wrong.

**Cause and fix.**

| cause | fix | test |
|---|---|---|
| A wingman adds its pulses, or a track takes a neighbour's replies, and the code went out with the first report that believed it. | [A code is stated once it is repeated](../../docs/publishing.md#probation), and an emergency code at once. | `OnProbation.ANewSquawkIsStatedAtItsThirdReportRunning`, `AnAltitudeThatLeapsIsStatedOnceItIsRepeated`, `AnEmergencyNeverWaits` |
| Two aircraft's replies merge at pass after pass. One clean reading of the sum outweighed any reading of a part. | A squawk is null for 15 s after a part of it comes alone. | `ModeAc.TheSumOfTwoSquawksIsNotStatedOnceEitherIsHeardAlone` |
| Both codes were legal altitudes that fitted the timing. A garbled reply is cheaper to explain from a squawk than from an altitude, so a few of them swapped the two for good (`formations` 2400017: 80 s, on three aircraft). | Only the timing, or a climb or a descent, tells the two apart. | `CodeFilterTest.GarbledRepliesDoNotTellWhichOfTwoCodesIsTheAltitude` |

**Result.** The first fix left 0.10% of squawks and 0.13% of altitudes wrong in 80 runs of `formations`. [Accuracy](../../docs/accuracy.md#false-reports) has the present figures.

**Cost.** The first fix: reports with a squawk 80.4% for 84.4%, and with an altitude 91.2% for 91.5%. The other two cost under a point of altitudes. Weighing a report each second en route gave back
2 points of squawks.

**Tried.** Waiting only beside another target left 0.18% of squawks wrong. The wingman often has no track.

**Open.** If two aircraft always answer together and merge at every station, the receptions are those of one aircraft with the sum of their codes, so no fix is possible:
`KnownBug.TwoAircraftSideBySideAreOneTargetWithTheSumOfTheirSquawks`. Most of the rest are the code of a wingman whose replies the track has just taken, or such a sum.
