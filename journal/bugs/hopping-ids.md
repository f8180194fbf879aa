# One Mode A/C id hopped between two aircraft (open in rare skies)

**How it showed.** Like aircraft have one squawk and one level. Under one radar that takes 4 to 12 s to turn, an id's reports were of either by turns. Each place was right.

**The skies.** `tracking/test_like_aircraft.h` draws two or three like aircraft, 120 to 1,500 m apart, for 18 passes. Half of the skies turn at up to 1 g, and half miss up to one pass in four.
A wingman may be heard late, drift or fall silent. Replies do not garble each other. A sky has a hop if one id's reports are not all nearest to one aircraft.

    WAM_LIKE_SKIES=4000 build/engine_test --gtest_filter='Lookalikes.FewIdsHop*'

## Causes

1. Any two passes lie on a line, so a run could join one aircraft's first pass to the other's second. That track had a false velocity.
2. After a slow radar's turn a track was vague enough to take both aircraft's replies, and a lane thinned the second one's away. That aircraft had no track, so `swap_watch` missed nobody.
3. A hop looks like a hard turn, and the filter overshoots. The track then swings from one aircraft to the other for many passes.

## The result

The seeds are 100001 to 104000, which nothing was tuned on. "Before" is the same engine without 636fb63c and 6e67d27d.

| | before | after |
|---|---|---|
| Skies with a hop | 1,446 | 2 |
| Of 1,007 that are straight and miss no pass | 227 | 0 |
| Passes reported | 56.8% | 53.9% |
| Ids for each aircraft | 1.08 | 1.56 |
| Aircraft never reported, of 9,244 | 466 | 329 |
| Reports over 60 m off | 77 of 83,181 | 48 of 78,899 |
| A lone aircraft, in 1,000 such skies: passes reported | 86.8% | 83.6% |
| Its ids | 1.01 | 1.07 |

Simulated traffic has several radars, and pays less. Runs last 60 s, on seeds from 5200001, and `formations` 42123. None had a false report, before or after, in 1.55 million.

| scenario | runs | Mode A/C delivered | id changes for each aircraft-hour |
|---|---|---|---|
| `peak` | 6 | 99.44% to 99.41% | 0.04 to 0.08 |
| `corridor-half` | 4 | 98.96% to 98.94% | 0.08 to 0.24 |
| `corridor-all` | 4 | 98.60% to 98.51% | 0.22 to 0.55 |
| `ordinary-day` | 8 | 90.81% to 90.67% | 0.20 to 0.45 |
| `formations` | 13 | 70.01% to 69.80% | 2.00 to 2.49 |

`wam solve` takes the same CPU to within 1.1%, in three pairs of runs each of `peak` and `corridor-half`. The machine was busy, so each pair shared one core.

## What was tried

Each row adds to the last that was kept. A row's skies were new when it was measured, unless they are marked as tuned on. Their hops then gave the next rule.

| rule | skies with a hop | passes reported | kept |
|---|---|---|---|
| A run of two passes waits for a third if either has its code from two places 250 m apart. It had left 3 of 180 straight skies, from 30. | 118 of 300 | 56.9% | yes |
| A track and a run keep one place in a pass, judged by arrival times (`two_places`). A lane does not thin a source's first pass. A track remembers the *sides* from which its codes come, and waits for each (`lookalikes`). The publisher gives no former id to a guess. The notes on each part alone were lost. | 31 of 2,000 | 55.1% | yes |
| End the track that may have crossed, and not just its id, so that it cannot swing. | 2 of 300, as without it | 40.0% against 49.0% | no |
| A new track waits for every side that it knows. | | | no: mixed plots give false sides, so clean skies lost ids |
| A sudden swerve waits a pass, for the turn to go on. A side may not stretch. A new track waits for the sides of its last pass, and any track for one heard twice. | 7 of 1,500 | 54.6% | yes |
| A track that has crossed is withheld while it swings. A swerve from a first course ends the id. | 6 of 2,500 | 54.4% | yes |
| A course is unproved until it has been flown on once. | 6 of 4,000 | 53.9% | yes |
| Forget the sides that were awaited when an id began, since they can vouch for a crossing back. | 8 of those 4,000 (tuned on) | 54.2% | only with the next |
| Count that as a crossing. | 3 of 5,000 | 53.1% | only with the next: one aircraft in 12 was never reported |
| Withhold a swinging track for at most 24 s, and then give it a new id each time. A jump onto a side ends the id. | 3 of 5,000 | 54.3% | yes, but for the jump |
| The jump counts only in the first pass after a silence. Under every radar it had raised id changes in `formations` from 2.3 to 3.9 an hour. A report is withheld if a later reply of its tick moves the track by 80 m. | 2 of 4,000 | 53.9% | yes |

A lone aircraft pays too. Its swerve and a newcomer's first pass give the same receptions, so it loses a report as it begins a turn, and its id if that is just after its first report.
Its ids rose from 1.01 to 1.07 with the later rules, so the limit of `Lookalikes.ALoneAircraft…` was eased from 1.05 to 1.15. Its 60 skies gave 1.12.

## Later mends

**False places.** Two neighbours that answer one pulse give each of eight stations two receptions. A lane took the first choice among them that fitted, and six mixed receptions can fit a place 160 to 350 m off, at every pass.
The rest then fit a second false place. Now, if most of a group's stations heard the code twice and it leaves a station out, the lane searches again and takes the largest group.

**Hops just after the first reports** had three causes.

| sky | cause | rule |
|---|---|---|
| 8532 | A false first course led to the neighbour with no swerve. | A new side in the pass that would prove a course ends the id, if the track knew of like aircraft. |
| 11459 | A track crossed 120 m in two small steps. | A new side opposite an old one makes the track wait for the old one. |
| 16781 | A new track knew of no like aircraft, since another track had taken that one's plots. So it was given an ended id. | It learns its sides from tracks too. |

**`formations` 2600088.** Three aircraft fly 140 m apart and garble each other. In a hard turn the middle one's track crossed to a wingman within 3 s, and no watch in the tile ended its id.
The same flight had two more hops that scored nothing, one of them by the publisher's giving an id to another track. So 6e67d27d probably only made one of many hops visible.
Now the publisher gives a new id to a target that turns up 80 m off its line, if a like target has been within 400 m in the last 30 s. The new id takes over the old one's probation, so no report is withheld.

Each rule alone, on skies 200001 to 201500:

| | skies with a hop | reports over 60 m off | passes reported | ids for each aircraft |
|---|---|---|---|---|
| none | 4 | 17 | 53.8% | 1.57 |
| all | 2 | 1 | 54.0% | 1.62 |
| without the second search | 2 | 16 | 53.4% | 1.63 |
| without the rule of 8532 | 4 | 1 | 54.3% | 1.58 |
| without that of 11459 | 2 | 1 | 54.0% | 1.62 |
| without that of 16781 | 2 | 1 | 54.0% | 1.62 |

On the new skies 300001 to 304000, reports over 60 m off fell from 30 to 1, and those over 100 m from 17 to none. **Skies with a hop stayed at five:** two went, and two came.
Passes reported rose from 54.5% to 54.7%. A lone aircraft's figures did not change in 1,000 skies.

These runs last 60 s, on new seeds from 7720001, and none broke a promise. Forty odd networks deliver 88.91% before and after. `wam solve` of 2600088 takes the same CPU, on a busy machine.

| scenario | runs | delivered | of Mode A/C | id changes for each aircraft-hour |
|---|---|---|---|---|
| `peak` | 3 | 99.95%, unchanged | 99.53%, unchanged | 0.08, unchanged |
| `corridor-half` | 3 | 99.875% to 99.873% | 99.00% to 98.99% | 0.10 to 0.16 |
| `corridor-all` | 3 | 99.84% to 99.82% | 98.87% to 98.77% | 0.29 to 0.77 |
| `ordinary-day` | 8 | 97.744% to 97.738% | 89.72% to 89.67% | 0.31 to 0.45 |
| `formations` | 12 | 92.013% to 92.008% | 67.80% to 67.77% | 2.26 to 4.60 |

What failed:

- Without the 30 s memory of a wingman, 2600088 scored clean but still hopped. After a turn the wingman's last report no longer says where it is.
- Adding a quarter or a half of the change in velocity, times the gap, to the leap. In four runs of `formations` it left 39 hops of 40, and raised id changes from 229 to 266 or 293.
- Making a new source for the larger group. It moved the sources that the lane was still going through, and crashed.

## Judging by places

The rule on sudden swerves has given way to the track's [trail](turns-rename-mode-ac.md). A pass that its line or arc did not lead to is withheld, also within a turn.
Ten of the eleven skies that were known to hop no longer do (`Lookalikes.NoIdHopsInATurn`, `NoIdHopsToAndFroInStraightFlight`). The lone aircraft's 60 skies give 1.05 ids, and their limit is 1.06.

New skies gain less. In the harsher `kNewcomers` skies 10001 to 14000, hops went from 7 to 4, of which three were new. That trial lacked the withholding of a swinging track, which mends one of the four and was kept.
The final rules were not measured on new skies.

## What remains

| case | cause | test in `KnownBug` |
|---|---|---|
| A like aircraft is first heard on the target's course, in the pass in which its own aircraft turns away. | Until the beam reaches that one, the receptions are those of straight flight. | `AnIdHopsToALikeAircraftThatIsFirstHeardOnItsCourseAsItTurnsAway` |
| An id passes to a newcomer while one pass in four is missed. | Not traced. Denying a former id to a new track beside a confused one changed nothing. | `AnIdHopsToANewcomerAmidManyMissedPasses` |
| In `formations` a target still passes between wingmen, up to 300 m apart: 35 times in 32,000 reports of four runs, from 57. | Not traced singly. One run has 30, mostly between aircraft 110 to 130 m apart. The rule on leaps needs the wingman to have had a target. The scorer sees a hop only if it makes a second target. | `AnIdPassesToAWingmanInAGarbledFormation` |

`formations` 42123 (60 s) had a second target: the only report of its id, with no code, 5 m from an aircraft. It went with the second row above, and also, without that, with the [changes of the same day](../sums-and-merges.md). Its cause was not traced.
