# Tests after the fit and the gate

[One fit](one-fit.md) and [the gate on risk](gate-on-risk.md) changed or removed tests of 5c9731b. A reader who wrote neither compared the two sets, and found some eased.
The first six checks below were then run as at 5c9731b. One that passes is restored. One that fails is a `KnownBug` test, beside the eased test. The engine was not changed for this.

| Test at 5c9731b | What was changed | State now |
|---|---|---|
| `ModeAcStamps.AStationThatMissesOtherPlotsAlikeIsNot` | Offsets of -20,300 and 120,000 ns were not tried. | Restored, in `HillGivesTheRange.NoOffsetMovesIt` and `ModeAcStamps.…IsDoubtedDespiteItsProof`. |
| `TrafficStudy.InDenseTraffic…` (now `NetworkFit`) | 20 s to follow a step of 90 ns, for 2 s. | It failed, and [was mended](tests-that-age.md#a-step-in-dense-traffic): `NetworkFit.InDenseTrafficAStepInABiasIsFollowedInTwoSeconds`. |
| `ModeSIdentity.ATrackDoesNotFollowItsImage…` | Over 120 reports, for 240. | Fails: 135. `KnownBug.AnAircraftThatCrossesALineOfStationsGetsFewReports`. |
| `ModeSGroup.ANewAircraftDoesNotWait…` | The aircraft is at 32.0 km, for 32.3. | It failed, and was mended: `ModeSGroup.ANewAircraftAtTheEdgeOfCoverageDoesNotWaitForALateLink`. |
| `IndependentSources.AMisplacedStationAmongFive…` and `…PutBackOnItsSurvey…` (now `FewStations`) | The horizontal error of gated fixes, for the 3-D error of all fixes at the true height. | Restored. Both errors are judged. |
| `IndependentSources.EchoesOnTheOnlyBeaconsPaths…` | The same. | Restored for seeds 1 to 9. On seed 10 an echo passes for weather, and 14% are wrong without the gate. With it, no height is stated. |
| `IndependentSources.OneAircraftIsEnoughToStop…` | It asked that all stations stop, and say so. It now asks that no gated fix is wrong horizontally. | Stopping meant that no wrong fix could be made anywhere after 20 s. The test now asks that of 100 places, and that none of the aircraft's own is wrong in 3-D from the first tick. |
| `IndependentSources.ABiasThatNoTrafficUpholds…` | Removed: such a bias now stays. | [Fails](bugs/eased-limits.md): `KnownBug.ABiasStaysWhenNoTrafficUpholdsIt`. |
| `Integrity.AnUnsoundArea…` (now `Exclusion`) | The assertion that a silenced station forgets its noise was removed. | No successor. |
| `AirStudy.OrdinaryAir…` and `…AnythingFromAVacuum…` | Removed. | `NetworkFit.AnyAirFromAVacuumToOneThatDoesNotThinIsLearned`. |
| `AirStudy.DoesNotChaseItsOwnEffectOnTheClocks` and `…LastingErrorsCannotMakeItDenser…` | Removed. | `NetworkFit.TheAirDoesNotChase…` and `…ALastingErrorCannotMakeTheAirDenser…`. |
| `FaultIsolation.BlamesNoStationOfAStraightLineForAMirrorImage` | Removed. | `NetworkFit.NoStationOfAStraightLineIsBlamedForAMirrorImage`. |
| `EchoMap.OnlyReflectorsAtSeveralStationsCastDoubtOnTheRest` | Removed. | The same name in `NetworkFit`. |
| `StationErrors.OccasionalEchoesAreNotTakenForNoise` | Removed. | The same name in `NetworkFit`. |
| `StationErrors.OneReplyNeverMakes…` and `…ANewPlaceThatWaits…` | Removed. | The fit has no such states. `FewStations.AParkedAircraftsReflections…` holds that one reply corrects nothing, and `NetworkFit.AHeightInFeet…` that such a place is confirmed. |

**Heights.** Fixes that pass the gate, at the learnt height, were up to 97% wrong in 3-D under echoes, and 6% under a misplaced station. [The map of heights is now gated](what-the-gate-missed.md).
These tests allow no wrong one among the heights that a report would state.
