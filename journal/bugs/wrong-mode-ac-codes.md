# Wrong Mode A/C squawks and altitudes

**Found by** `bench/accuracy.py` (N11).

**How it showed.** In 17 runs of `formations`, 0.24% of squawks and 0.13% of altitudes were wrong.

**Cause and fix.**

| cause | fix | test |
|---|---|---|
| A wingman adds its pulses, or a track takes a neighbour's replies, and the code went out with the first report that believed it. | [A code is stated once it is repeated](../../docs/tracking.md#probation), and an emergency code at once. | `OnProbation.ANewSquawkIsStatedAtItsThirdReportRunning`, `AnAltitudeThatLeapsIsStatedOnceItIsRepeated`, `AnEmergencyNeverWaits` |
| Two aircraft's replies merge at pass after pass. One clean reading of the sum outweighed any reading of a part. | A squawk is null for 15 s after a part of it comes alone. | `ModeAc.TheSumOfTwoSquawksIsNotStatedOnceEitherIsHeardAlone` |
| Both codes were legal altitudes that fitted the timing. A garbled reply is cheaper to explain from a squawk than from an altitude, so a few of them swapped the two for good (`formations` 2400017: 80 s, on three aircraft). | Only the timing, or a climb or a descent, tells the two apart. | `CodeFilterTest.GarbledRepliesDoNotTellWhichOfTwoCodesIsTheAltitude` |

**Result.** The first fix left 0.10% of squawks and 0.13% of altitudes wrong in 80 runs of `formations`. [Accuracy](../../docs/accuracy.md#false-reports) has the present figures.

**Cost.** The first fix: reports with a squawk 80.4% for 84.4%, and with an altitude 91.2% for 91.5%. The other two cost under a point of altitudes. Weighing a report each second en route gave back
2 points of squawks.

**Tried.** Waiting only beside another target left 0.18% of squawks wrong. The wingman often has no track.

**Most of the rest** was mended by [hearing the replies around a track](../replies-from-one-place.md): `CloseAircraft.TheSumOfTwoSquawksIsNullOnceEitherHasAnsweredAlone`, `SoIsTheSumOfTwoAltitudes`,
`OneStationThatHearsTheLeaderFarLouderIsEnough` and `AnAltitudeIsNotBroughtForwardPastWhereAClimbMayHaveEnded`.

**Lagging altitudes, and squawks with a neighbour's pulse,** were mended by [judging codes pulse by pulse](../codes-by-pulses.md): `GarbledCrowd.AnAltitudeDoesNotLagADescentThatGarblingHides` and
`ASquawkIsNullWhileAStationReadsItWithAPulseLess`.

**Two that always answer together.** Their sum is null wherever the receptions differ from one aircraft's:

| evidence | test in `CloseAircraft` |
|---|---|
| Either answers alone, or is far louder at one station | `TheSumOfTwoSquawksIsNullOnceEitherHasAnsweredAlone`, `OneStationThatHears…` |
| No one place fits the timing | `TheSumOfTwoSquawksIsNullOnceNoOnePlaceFitsTheTiming` |
| One station hears both, a pulse's width apart | `OrOnceOneStationHasHeardBothInOneReply` |
| Their altitudes add up to an illegal code | `OrIfTheSumOfTheirAltitudesIsIllegal` |

**At 60 m** the misfit is 4 m at a station, under the noise of 6 m, so the sum of the fixes' chi-squares was slow to show it. But it is the same in every reply. A track now keeps each station's mean residual,
and asks whether one place fits those (`TwoAircraft60MetresApartThatAlways…`). With exact clocks that shows the pair before its squawk is first stated.

On a real network a lone aircraft has standing residuals too. I took 6,000 fixes each of an ordinary day (6200001, 800 aircraft) and of `formations` 2600199, and added the timing of a wingman 60 m away, in a random direction.
The fixes of `formations` include true pairs. The limit is four standard deviations.

| share of the lasting variance that is allowed for | doubted as they are: ordinary day, formations | with the wingman |
|---|---|---|
| the sum of chi-squares alone | 0%, 0% | 10%, 45% |
| 1 (9,000 fixes) | 0.7%, 0.4% | 1.4%, not measured |
| 0.3, chosen | 1.9%, 4.9% | 46%, 58% |
| 0.1 | 17%, 36% | 81%, 88% |
| 0.03 | 67%, 80% | 95%, 96% |

By itself it costs no delivery. Reports with a squawk fall from 79.9% to 78.4% on that ordinary day, and from 73.7% to 71.6% in those formations. Those with an altitude fall by 0.4 point in both.
With the changes to rumours and swerves, `peak` 6200003 has 95.7% with a squawk for 99.0%, and 98.3% with an altitude for 98.8%. None of these runs had a wrong squawk before or after.

**The pair's own pattern** replaced that test. A station is early by half the difference of the two ways to it, so 24 patterns (eight bearings, three leads) are weighed against calibration's errors.
I added such a wingman to the fixes of 250 tracks of a peak, and of 169 of an ordinary day (7300001). The shares are of the time, at 60 m under five radars.

| pairs doubted, if 1% and 3.3% of lone aircraft are | peak | ordinary day |
|---|---|---|
| chi-square of the means, as above | 39%, 47% | 1%, 5% |
| the patterns, with 0.3 of the lasting variance and an allowance for echoes | 50%, 61% | 9%, 16% |
| with either 1, 0.1 or 0.01 of it | 36%, 57% | 20%, 28% |
| with either 0.3 or 0.03 | 48%, 61% | 13%, 29% |
| the same with no allowance for echoes, chosen at 30 to 1 | 48%, 63% | 13%, 24% |

`peak` 7300041 then has a squawk in 96.6% of Mode A/C reports, for 94.6%. The tests catch 40 m with exact clocks, and 60 m with usual ones (`…WhereClocksAreLessSure`).
I expected other aircraft to measure what calibration leaves. Their residuals at the same station explain 14% of a track's at the peak, and 69% on the ordinary day. That would catch more there, and was not built, since no test of the timing can catch all.

**Two worlds** remain. A wingman just beyond its leader, or with a longer delay, gives exactly the receptions of one aircraft with the sum of their codes (`TwoThatAlwaysAnswerTogether…`). So does one 40 to 80 m abeam, if that aircraft's stations are off by less than
calibration states (`APairGivesTheReceptionsOfOneAircraft…`), and at 20 m noise alone hides it (`TwoThatAre20MetresApart…`). Every squawk of two pulses or more is such a sum, so to null it in both worlds would be to state none.
It is therefore withdrawn at the first evidence above, and until then the report says `codes_unchecked`. That is so of every Mode A/C squawk, since nothing received can clear it. SBS has only the kind of the target to say so.
In the simulator, whose transponders miss 8% of interrogations, 510,000 reports of formations had no sum. One ordinary day had one, after single stations had read different parts (`OrIfThreeStations…`).

Likewise a track between two aircraft 30 m apart has the codes of one, and may be scored against the other.

**The wrong codes of `bench/accuracy.py --known`.** I traced those of nine runs. Each of a `~` target was the true code of a wingman within 80 m, so `codes_unchecked` covers the altitude and the ident too. Two runs of `dense-900` had wrong codes of Mode S targets:

| seed | what | cause | now |
|---|---|---|---|
| 705 | An altitude 224 ft behind a descent that steepened | The climb since the last altitude was cut down to whole steps of 100 ft, and such steps show a new rate late. | It is rounded, which left one of the test's three misses. Such an altitude is also stale after 2 s (`ModeSHeights.ACoarseAltitudeDoesNotLag…`). In 1,000 such flights the worst is then 205 ft, and no other is over 200. |
| 200070 | An old squawk for up to 14 s | That scenario's transponders raise no alert at a change, and no reply with the new squawk was solved. Only ASTERIX and the feed's protocol said that it was stale. | JSON has `squawk_stale` too. |

The other 13 runs with a wrong code had those two kinds again, and five more. Each test failed first.

| run | what | fix | test |
|---|---|---|---|
| `ordinary-day` 410008, `formations` 2500012 | 210 to 260 ft behind a climb of 11,000 ft a minute, whose rate the filter did not yet know | The bounds also use the rate that the readings show. | `AltitudeBounds.AClimbThatIsSteeper…` |
| `dense-900` 410007 | 2,300 for 4,000 ft, from two strangers' receptions | A leap needs three. | `TwoReceptionsDoNotBearOutALeap` |
| `formations` 2400074 | A clean sum of two altitudes, 220 ft off | A clean reading leaves open what a known neighbour could have garbled. | `ACleanReadingMayHave…` |
| `formations` 2400027 | A Mode S target had its wingman's altitude, from the track that filled its slot | It must be within 150 ft of the aircraft's own. | `Hover.AFollowerDoesNotGiveIt…` |
| `ordinary-day` 410022 | 3765 for 0744 in a stack, 30 s after 0744 was last read | A track whose stations disagree needs the proof that thick clutter does. | `GarbledCrowd.SoItStaysLongAfter…` |

They cost no delivery. Mode A/C reports with an altitude fall by 3.6 points in formations, 1 in corridors, 0.4 on an ordinary day and none at the peak.
Any change to the engine moves this tail, so new runs will show other cases. Nine new runs had one wrong Mode A/C squawk, in `dense-900`, which the next build did not repeat.

**Sums of altitudes, and evidence that a merge lost,** are [a later entry](../sums-and-merges.md), which has the present rate.

## Faulty encoders

**A false altitude was stated as the squawk.** In `transponder-faults` 8700002 a lone aircraft at 38,000 ft sent 40,600 ft (7264), and its squawk 1530 reads as 27,400 ft. The timing ruled out both as altitudes, so nothing told them apart.
Yet the weights stood at ten million to one the wrong way, and two reports had the squawk 7264. `CodeFilter::may_be_swapped` asked only whether the other code fits as the altitude.
It now allows that either may be a false one. A climb still tells them apart, but not one from before a leap, which may be to the squawk's code. Emergency codes and 7777 are no altitudes, so they are shown as before.

`FalseAltitude.IsNotStatedAsTheSquawk…` failed in 5 of its 200 flights. My first 80 flights all passed: those that fail turn false in the track's first 6 s.

**Two encoders feigned a dive.** In the same run a Mode S report had 16,625 ft for 17,061. Its replies were stuck at 16,950 ft, and its ADS-B descended towards that level. One filter took both,
and the step from one to the other was brought forward as a steep descent. With both sources heard, an unsteady rate now brings an altitude forward by 100 ft at most, or else it is null (`ModeSClaims.AStepFromOneEncoder…`).
Taking only a swerve as unsteady left 8 wrong reports in 1,500 such flights. With an unknown rate and an old altitude too, none is left that is not `altitude_stale`. The rate itself was [mended later](two-encoders-feign-a-climb.md).

**A filled slot lagged.** `peak` 8810003 had 20,500 ft for 20,709 in a slot that a Mode A/C reply filled. Its altitude came from a sighting, which is smoothed and was itself brought forward by 1.9 s, in a descent that had turned into a climb.
It is now null if a coarse encoder climbs or descends, or the sighting is over 3 s old (`Hover.ItGivesACoarseAltitude…`, `ItDoesNotBringAnOldAltitudeForward`). I guessed the age first, and that alone did not mend the run.

Each rule nulls a different field, or was measured by itself. Runs last 60 s. "Faults" has 900 aircraft, 60% of them Mode A/C only, with `wrong_altitude` 0.5, and `stuck_altitude` and `wild_altitude` 0.15.

| rule | runs | cost, in points |
|---|---|---|
| Either may be false | 3 each of `peak` from 8810001 and `ordinary-day` from 8830001 | none |
| | 7 of faults | 0.007 of delivery, and 0.14 of Mode A/C squawks |
| Two encoders | `peak` 8810003, `transponder-faults` 8700002 | 0.01 of Mode S altitudes |
| A filled slot | the latter | 0.03 of Mode S altitudes |

**Open: the squawk fits as the altitude, and the altitude does not.** Those seven runs still have 38 wrong squawks and 40 wrong altitudes in 69,845 Mode A/C reports, all of three aircraft. One at 6,500 ft sent 16,900, and its squawk reads as 7,300.
The others' squawks read 1,300 and 2,400 ft too low, near the ground, where the timing could not tell. A sound aircraft with the two codes the other way round sends the same replies,
so to null these would null every steady squawk that reads as an altitude (`KnownBug.AFalseAltitudeIsStatedAsTheSquawkIfThatReadsAsTheTrueOne`).
A second reader (a model) found that these two worlds hold only for a lone aircraft. Those in one beam answer the same interrogations, so a known neighbour would show each reply's mode. That is not built.
