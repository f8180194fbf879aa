# An echo that began with a misfit was followed once a wrong place or height took it up

**Found by** an independent tester (a model): `echo_that_begins_is_still_followed`, and by `bench/odd_networks.py 2000700135`.

**Seen.** From 50 s, one of seven stations heard low paths 150 to 350 m late. An aircraft that it and three others heard had no report for 25 to 115 s, and then up to 151 wrong ones in a row, up to 1.3 km off.
In the draw, six stations heard an aircraft, and it had 75.

**Cause.** [The watch on leaps](echo-that-begins-behind-a-bursty-link.md) saw only fixes that the track took, and only leaps of 100 m from a course under 6 s old. Traces showed four ways past it.

| at first | later |
|---|---|
| The replies misfitted their altitude, and gave no fix or a coarse one. | The aircraft flew on to where its place took the echo up. |
| The same. | A height of 6 to 10 km took it up, and the altitude was disbelieved. |
| The same, for 30 s. | The track ended, and the next had no watch. |
| The solver left the late station out, as in the draw. | It kept that one, and left out a sound one. |

The fit put such replies down to false altitudes, or to an early echo at a neighbour, since high aircraft deny an echo of the whole sector.

**Fix.** `EchoWatch` tries the arrivals of every reply against the track's course, whether or not they give a fix. A step of one station names that station and the size.
Each later reply is solved at its own altitude with that echo and without it. A report waits while the first of those is 100 m from the track.
Where there is no course, a misfit among four stations casts that doubt on each that could explain it. The address keeps the watch while it has no track.
After a gap, a turn can hide the step. If an echo could explain where the track comes back, it waits 2 s for its new velocity. The two velocities then say where it should be, for a gap of up to 15 s.

| also | without it |
|---|---|
| Only a reply that fits its altitude can show that the echo has ended. | A track at a false height seemed to step back: 17 wrong reports. |
| Nor can one that the fit has corrected at a station that is no suspect. | That correction hid the echo: 35 in a row. |
| The doubt lasts 5 minutes, and not 2. | Slow aircraft were still in the echo: 29 in a row. |
| A course counts only once its place is borne out. | The end of an echo on a first fix passed for another station's step, and silenced the track. |

**Result and cost.** On seeds that were new but for the rule on corrections, eight worlds to a row, each with ten low aircraft that four stations hear:

| the echo | wrong reports | right reports lost |
|---|---|---|
| Covers 0.7 to 3° of elevation. | 0 for 861 | 1.2% |
| Covers what is under 3° in one sector. | 0 for 133 | 0.1% |
| As the first, and begins in a gap of 8 s. | 0 for 459 | 19% |
| The same, with a gap of 20 s. | 3 for 518 | 12% |
| As the first, and six of the ten are first heard after it begins. | 136 for 714 | 13% |

Six further worlds with a gap of 20 s still have 76 wrong reports. Twelve whose echo covers all under 3° had none before, and the rule on corrections costs their low aircraft 2.7%.
With no course, several stations are suspect, so some right reports wait too. Of the worlds on which it was developed, one with a gap of 8 s still has five wrong in a row.
With no echo, the tester's worlds lose nothing, and hard turns under 1%. Turning aircraft that are unheard for 4 to 13 s after every 15 s lose up to 1.6%.
Before the rule for gaps, 150 draws of `--focus echo --seed 2000801001` had 1 wrong report for 5, and delivered 83.33% for 83.34%. 87 draws from 2000800001, cut to 160 s, had none for 3, and lost 0.01 point.
An aircraft with a false altitude that only four stations have heard gives the same replies as one in an echo, so it now waits too. [Echoes that never show remain](echo-that-begins-in-a-gap.md).

**Tests.** `ModeSJumps.AnEchoThatBeginsWithAMisfitSpoilsNoLaterReport`, `ModeSJumps.ReportsReturnWhenAnEchoEnds`, `ModeSJumps.AnAircraftThatIsFirstHeardByAnEchoThatShowsHasNoWrongReport`,
`ModeSJumps.AnEchoThatBeginsInAShortGapSpoilsNoReport`, `ModeSJumps.ATurnInAGapIsNotTakenForAnEcho`, `OddNetworks.AnEchoThatTheSolverFirstLeavesOutSpoilsNoReport`.
