# One Mode A/C id hopped between two aircraft (reduced, still open)

**Found by** a sweep of 180 skies: two aircraft in straight flight at 120 m/s, on one squawk and level, 300 to 1,200 m apart, for 18 passes of one radar
that turns in 4, 4.8, 6, 8 or 12 s. They flew abreast, in trail or in echelon. Abreast, one was also first heard one or five passes late, or each missed one pass in seven.

**How it showed.** An id's reports were of either aircraft by turns. Each place was right. Often neither aircraft was reported for many passes.

**Cause.** Any two passes lie on a line, so a run could join one aircraft's first pass to the other's second. That track had a false velocity.
In a slow radar's turn a hard turn reaches either aircraft, so it lived on and took the plots from which true tracks would have begun.

**Mend.** A run of two passes, over 3 s apart, begins no track if either pass has its code from two places over 250 m apart (`is_a_guess` in `initiation/unassociated_plots`). The tests are `LikeAircraft.*`.

| rule | skies with a hop, of 144 at 4 to 8 s | of 36 at 12 s |
|---|---|---|
| None | 19 | 11 |
| Wait if the first pass has two places, 150 m apart | 2 | 4 |
| Wait if either has | 0 | 3 |
| That, and keep in a run only the place nearer to its line | 0 | 7 |
| Wait if either has two places 250 m apart (chosen) | 0 | 3 |

With 150 m, one of two aircraft 200 m abreast at 8 s had no target in its first eight passes, and `Sidestep.*` failed.
The rule was chosen on these skies. Its cost in delivery and CPU on simulated traffic is not measured.

**What remains.** These causes are read from the code, and not traced.

| case | likely cause | test in `KnownBug` |
|---|---|---|
| Hops at 200 m, in 9 of 30 further skies: in trail under every radar. | The rule does not reach them. | `AnIdHopsBetweenLikeAircraftInCloseTrail` |
| Hops at 12 s, 300 and 600 m apart. | The bend that a run may have over three passes is wide enough to hold both aircraft. | `AnIdHopsBetweenLikeAircraftUnderOneEnRouteRadar` |
| An aircraft that appears abreast of a target gets none. | Both answer at one moment. `Answers::match` allows for the vague track's error, and so takes the second reply for a part of the first. | `ALikeAircraftThatAppearsAbreastOfATargetIsNotReported` |

The next thing to try is that two firm plots with one code and two places are never one reply.

Ids also cross if both aircraft sidestep by their spacing between two passes, at more than the 3 g that `tracking/swap_watch` allows for: from 300 m in 4 s, 400 m in 4.8 s or 600 m in 6 s. That has no test.
