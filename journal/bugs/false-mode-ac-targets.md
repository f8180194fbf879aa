# Mode A/C aircraft were shown twice (reduced, still open)

**Found by** `bench/accuracy.py` (N9; [the earlier work](../phantoms.md)).

**How it showed.** 64 runs of `formations`, seeds 1700001 to 1700064, had 19 second targets in 2.66 million reports.

**Cause.** One estimator proposes a track, gives it replies and judges it, so its odds cannot show that it is wrong. The rules are therefore
[in the publisher](../../docs/tracking.md#probation), and look only at reports.

| kind | example in `formations` | rule | test in `OnProbation` |
|---|---|---|---|
| A young track of stray replies. | most of the 19 | A new id beside another target waits for its third report. | `ANewIdBesideAnotherTargetWaitsForItsThirdReport` |
| A track passes to a wingman and back, and another is shown in between. | 2400017, 2400049 | A shown target holds its place, to 100 m, for 11 s. | `APlaceIsHeldForAsLongAsADisplayShowsItsTarget` |
| A track loses its aircraft in a turn, and a new one finds it first. | 2500021 | A new id waits for a close neighbour that has been silent since it began. | `OrForANeighbourThatFellSilentBeforeItCame` |
| Mixed receptions of standing aircraft agree at one place, time after time. | 2500034, 2500137 | A vague id with no altitude needs nine reports without a long gap. | `OrForItsNinthIfItIsVagueAndHasNoAltitude` |
| In a turn, a new track takes an aircraft for some seconds while the older is on its wingman. | | A new id within 200 m of a target needs nine reports, unless it has a squawk or a sharp place. | `OrIfItHasNoSquawkAndIsWithin200Metres` |
| A track takes its squawk for its altitude, which then tells it from the target beside it. | | An altitude tells two apart only with a squawk. | `AnAltitudeWithNoSquawkDoesNotSinceItMayBeTheSquawk` |

`KnownSeed.*` repeats four of those runs whole.

**Rates,** each on seeds of `formations` that its rules were not chosen on:

| rules | seeds from | reports | second targets | twice running | in 10 million |
|---|---|---|---|---|---|
| none | 1700001 | 2.66 million | 19 | | 71 |
| the first | 2400001 | 3.28 million | 7 | 2 | 21 |
| the first two | 2500001 | 6.23 million | 20, in 8 runs | 12 | 32 |
| the first four | 2600001 | 9.46 million | 7 | 0 | 7.4 |
| all six | 3300001 | 4.75 million | 1 | 0 | 2.1, and at most 10 |

The second rule left none on the 80 seeds that it was chosen on, which shows how little such a count says. The aim of 1 in 10 million is not shown to be met.

The last two rules were chosen in a sky of nothing but formations, which shows second targets ten times as often: `formations` with 320 aircraft, 300 of them in formation and no other special traffic.
On 150 new seeds of it they left 3 second targets for 11, and none twice running for 3. They cost 0.4 point of Mode A/C delivery there.
With 135 m for 200 they cost nothing, and left 8. Withholding such an id for as long as it stays that close cost four times as much, and removed one more of 9.

**Cost.** The first rule took 1.6 points of Mode A/C delivery in `formations` and 1.8 on the ordinary day. Against it, on the same seeds, with the other changes to Mode A/C:

| scenario | runs | Mode A/C delivered | first report's p95, on the median seed | id changes |
|---|---|---|---|---|
| `formations` | 20 | 73.4% for 75.4% | 2.3 s, as before | 545 for 551 |
| `ordinary-day` | 4 | 91.9% for 91.7% | 4.4 s for 11.3 s | 9 for 4 |
| `corridor-half` | 4 | 98.85% for 98.93% | 5.7 s for 7.2 s | none |
| `peak` | 2 | 99.36% for 99.53% | as before | none |

The first report is quicker because tiles now report each second en route too, so probation takes seconds there and not slots.

**Tried,** as filters on the reports of 80 runs, where the first rule alone left 9:

| rule | second targets | Mode A/C delivered |
|---|---|---|
| None | 14 | 77.1% |
| A place of 60 m, and no probation | 12 | 76.2% |
| A place of 100 m, and no probation | 3 | 75.3% |
| Both, but no probation for a report with both codes | 2 | 74.2% |
| Both | 0 | 73.8% |

**Two more kinds,** from the runs of `--known` that still failed. Together they cost 0.04 point of Mode A/C delivery in formations and on the ordinary day, and 0.01 in a corridor.

| kind | example | rule | test |
|---|---|---|---|
| A phantom of standing aircraft outlasts nine reports, with no code at all. | `formations` 2500137 | It is shown only once it has one. | `OnProbation.AndForGoodIfItHasNoSquawkEither` |
| A track outlives its aircraft by one reply, which a search makes of a neighbour's receptions. | `ordinary-day` 2601192 | After 5 s of silence, beside a neighbour, one reply from the pool is not reported. | `CloseAircraft.OneReplyFromThePoolAfterALongSilenceIsNotReported` |

`formations` 2600114 and 3300039 stopped failing with [the changes to codes](../replies-from-one-place.md), which is chance and no proof.

**Measured again,** with calibration's fit. Of the 49 known runs of `formations`, two failed. 102 new runs of it cut down to 330 aircraft (6100001 to 6100032, and 6100501 to 6100570) had 11 second targets in 1.78 million reports, in two runs.

| run | reports | cause | state |
|---|---|---|---|
| 2600041 | 2 | A phantom of standing aircraft had an altitude in one draft, which ended its probation. | Mended, for 0.01 point (`OnProbation.NorDoesAnAltitudeThatComesJustOnce…`). Discounting altitudes in doubt instead cost 0.35 to 0.7 point, and did not remove it. |
| 2600199 | 1 | En route, a track crossed a formation of four in a turn, to an aircraft whose own track had missed a slot. | Mended, as below. |
| 6100504 | 10 | Calibration drifted by 130 m at some stations, for Mode S too, so one aircraft had two places. 0.4.0 does not. | [Mended](regions-drift-apart.md). |
| 6100556 | 1 | The report was 72 m from an aircraft with no other target, and was scored against one 229 m away. | No second target. |

In 2600199 the formation turned during 3.8 s in which that track had no reply, and the leader came to where the fourth was heading. The track took its replies for under a second, 104 m off its own line, and then lost them.
The leader's place was held, but on its old line. So a report that has swerved after a gap now waits for the next, if a like neighbour is as silent (`OnProbation.ATargetThatSwervedUnheard…`).
By d38cd0ab the seed passed by chance, so the rule was tried on e152795d, where it removes the second target. A swerve of 50 m costs 0.05 to 0.07 point of Mode A/C delivery on that seed, and 0.03 on an ordinary day (6200001).
Asking for no swerve cost 0.84. Its effect on the rate over new seeds is not measured.

**A track that crosses without swerving.** That rule missed an aircraft that comes within 50 m of the track's line. I flew two abreast, 150 to 500 m apart under one radar, and moved both aside by that distance between two passes.
In most runs the leader's id went on with the wingman, for good, and even if their squawks differed: the altitude replies carried it until it had learned the new squawk.

The reply itself cannot show this, since a leader that flew on gives the same one. So a tile now asks for the neighbour (`tracking/swap_watch`). After 2 s of silence, each shown track that could have reached the place is a rival, both ways.
It is cleared by a reply on its own side, or by codes heard since. Until then both are withheld, and after 11 s they take new ids. A draft waits up to 500 ms, or the aircraft that a beam reaches first would never be reported.
The test is `Sidestep.ATargetDoesNotCrossToAnAircraftThatComesOntoItsLine`.

Two weaker rules failed on those flights. Any reply of the neighbour's track does not clear it, since that track takes the same aircraft, or leaps to the leader. And doubting only the track that was heard left the other to come back on the leader.

| Mode A/C, 60 s each | seeds | delivered | id changes |
|---|---|---|---|
| `formations`, cut down to 330 aircraft | 7300011 to 7300013 | 53.1% for 54.1% | 15 for 12 |
| `ordinary-day`, cut down to 800 | 7300021, 7300022 | 86.85% for 86.97% | 3 for 2 |
| `corridor-all`, cut down to 600 | 7300031 | 99.32%, as before | 3 for 2 |
| `peak` | 7300041 | 99.94%, as before | none |

**What remains.** The aim of 1 in 10 million is not shown to be met. An id can still pass to an aircraft that has no target, since nothing is then known to be missing. That gives no second target, and the place is that aircraft's.

**A track that outlives its aircraft by 1.7 s.** In `dense-900` 420049, at c93e2774, six garbled receptions fitted an aircraft on 7000 that had gone, and were on time for the radar too. None read its code, and almost any hold its pulses.
So where no station reads a code of its own, the wait for a second reply now begins after 1 s of silence, not 5 (`CloseAircraft.NorAfterAShortOne…`). That costs 0.5 point of Mode A/C delivery in `dense-900` (7300051, 7300052), and none in the corridor or formations above.

**A false velocity hid a held place.** In `formations` 2500134, at eea5dd99, a new track had hopped between wingmen, and so had half their speed. The place of a target shown 9 s before was brought forward by the mean of both velocities, and fell 700 m short.
Its own line now counts too (`OnProbation.WhateverTheVelocity…`), for 0.05 point of Mode A/C delivery on that seed.

**Two tracks changed places in a turn.** `formations` 2500034 failed in about a third of builds that differed only in the last digits of their errors, and in none of 14 runs with a few receptions dropped.
Three jets, 100 m apart, turned at nearly 3 g. The leader's target was silent for 4.8 s, and a wingman's track, which had been withheld beside it, came upon the leader and was shown.
It had leapt, so it got a new id, but that took over the old one's finished probation. And the rule on swerves needs a place where it was shown.
A renamed id that was never shown now begins its probation again (`OnProbation.OrIfItWasWithheldBesideThatOneAndHasLeapt`).

| rule | second targets, on a build that had two | Mode A/C delivered there | like aircraft under a slow radar: passes reported |
|---|---|---|---|
| None | 2 | 69.19% | 47.0% |
| Until it is first shown, an id waits for any neighbour that has been silent for 3 s | 0 | 69.14% | 44.4% |
| The same, for one that has been silent since before the id's last draft | 2 | 69.17% | 47.0% |
| **Probation begins again** | 0 | 69.14% | 47.0% |

**Wrong guess:** that the track had passed by its sharp place. Raising that limit from 4 to 5.6 m did not bring the second target out.

**The one wrong report of draw 2070010005** is no second target. Two helicopters on 7010 fly 147 m apart, and garble each other. A track passes from one to the other, and its report is 30 m from the second, and 178 m from the first.
Of six slightly changed runs, 0.6.0 has a wrong report in one, and this release in four. It is the known passing of an id to a wingman, and got no rule.

**A second make and an echo (open).** In draw 4000000080 some receivers stamp Mode A/C 1.1 µs early, and an echo begins. A low aircraft gets a second target, 180 to 250 m away, whose reports list four stations.
Four slightly changed runs have 12 to 19 wrong reports, and 0.6.0 has as many. It is not traced (`KnownBug.ASecondMakeAndAnEcho…`).

**A squawk in doubt, or no code at all,** let three more young tracks of `formations` pass probation. [Both now wait](../sums-and-merges.md#what-new-seeds-showed).
