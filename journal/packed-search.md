# Searching a crowd on packed receptions

**Problem.** The corridor's tile was the longest serial step of every large run, and [the last attempt](crowd-search.md) had taken only a tenth off it.

**Method.** The lanes' outputs of eight seeds of `dense-radio` and three each of `three-corridors` and `nation-attacked` were recorded, for 25 to 40 s, and replayed into calibrator, tiles and publisher.
A harmless change moves the mean Mode A/C delivery by 0.2 point on the first and 0.1 on the second. The machine's speed varied by half, so only runs that shared one core compare.

## What the crowd's tile did

Seed 1, from second 10 on, with temporary timers.

| each second | `dense-radio` | ms | `three-corridors` | ms |
|---|---|---|---|---|
| looks at a dated pulse, with their table and contests; replies found | 1,770; 217 | 26 | 1,950; 1,100 | 33 |
| looks back; replies won | 410; 14 | 13 | 2,210; 28 | 18 |
| scouts' looks | 640 | 11 | 200 | 2 |
| looks again, after losing a reception | 68 | 1 | 350 | 4 |
| stacks searched for new aircraft | 166 | 50 | 56 | 7 |
| pulses followed | 990 | 20 | 230 | 3 |
| updates | 560 | 29 | 1,090 | 24 |
| all, with the rest | | 197 | | 119 |

## What changed

| change | why it gains |
|---|---|
| A job packs the free receptions of its span once, as 32-bit times and codes. An index of even cells replaces each binary search. | A look read 16-byte entries, claimed ones too, and searched twice for each station. |
| A track faces its stations once for all the pulses of a tick, in floats, four at a time. The same bins then rank its pulses and find its replies. | The table of ways and the separate code for narrow gates are gone. |
| Finds are shared out in rounds, and only one that shares no reception with a likelier one gets a contest. | A quarter of all contests were for finds that were then sought again. Those searches and contests now run in parallel too. |
| In a crowd, the search for agreeing receptions tries the best fitting first, and drops those over five deviations off. | 192,000 filter steps a second, where the old order took 342,000 when it was allowed to finish. |
| A track that pulses light needs five stations in its other looks, and looks back only between dated volleys. | Four agree by chance all the time in a volley. Of what looks back won in `three-corridors`, plots aside, one in nine lay in a dated volley. |
| The search of a beam sorts all stations' receptions at once with Highway, and weighs all places on an arc side by side. | The weighing costs the square of the offers. |
| A seed within 60 m of a well placed aircraft gets no trial. | Three trials in four were lost to a known aircraft or found nothing. This spares a third. |
| A weak volley of a steady radar takes its usual gap or none. | It always fell through to the search of all gaps. |
| Stations take turns at the sampled blind search. | All came in one tick of 16, for 5 ms. |
| Leftovers are put roughly in the order of time before they are added. | Most then need only appending: 3.4 ms for 6.0. |

The changes of that table were not timed apart. These came after it:

| change | gain |
|---|---|
| A follower of a well heard Mode S aircraft takes one pass a second. An unreported track looks 8 times a second, not 40. No search starts deep inside a large reply. A pulse's receptions are listed once. | About 5% together. |
| Scouts leave a weak sweep that they have failed to date for 120 ms. A new track that is vaguer than 300 m enters no contest for a dated find. | 2 to 10% of the crowd's tile. That was measured with reported tracks left out too, which gave more changes of id. |
| A blind search spends at most 2 million units in a tick, not 4. | It bounds a cold start's steps. Not timed. |

## The result

`stage_bench` on seed 1, before and after on one shared core, in ms. The gate and the lanes became cheaper meanwhile, and part of the gain is theirs. Single runs of 22, 40 and 40 s.

| all tiles | first 10 s, a second | later, a second | longest step: p99; most |
|---|---|---|---|
| `nation` | 936, 880 | 464, 400 | 20.0, 11.6; 26, 22 |
| `three-corridors` | 256, 238 | 349, 250 | 30.2, 19.8; 64, 40 |
| `dense-radio` | 531, 468 | 262, 194 | 20.8, 10.9; 83, 61 |

**The aim was half, and this is 14 to 28%.** With the parallel parts dealt to three threads, by their measured times, the p99 was 8.5 ms for 13.8 on `nation-attacked`, and 13 for 29 on `three-corridors`.
The bytes are the same on one thread and four, and with registers of 16 and 64 bytes.

| Mode A/C delivered, %, on the recorded lanes | before | after |
|---|---|---|
| `dense-radio`, eight seeds | 92.32 | 92.32, one small step before the last |
| `three-corridors`, three seeds | 97.61 | 97.53 |
| `rare-aircraft`, one seed disturbed in three ways | 96.37 | 96.43 |

None of those runs had a false report. `three-corridors` had from 0 to 2 reports over 150 m off in three runs, with every build, and 1 with the old.

**A wrong guess.** I first took the gain for a third, and a commit says so. That compared runs at different times. Side by side it was 2 to 16%.
The old code waited for mispredicted branches, and the new one is bound by its instructions, so I suppose that it loses more when a core's other thread is busy.

**What stands in the way.** No function has over 7%. A found reply still costs a contest of 10 to 17 µs and an update of 18 to 25, with some 16 searches for agreeing receptions between them, and taking fewer replies costs delivery.
In `nation` three fifths of the tiles' time is outside the crowd: 2,700 updates and 4,500 contests a second for 890 drafts, and 23,000 plots and 240,000 leftovers to take in.

## Why a corridor fills slowly

The corridor's missed Mode A/C slots from second 10 to 18, on two seeds of `dense-radio` and one of `nation-attacked`, by the furthest that a reply in the slot got.

| | of 506 |
|---|---|
| drafted, and held by the publisher's probation | 150 |
| sure, and held for want of substance | 88 |
| taken by a track that was not confirmed | 52 |
| no reply found: for a new track; a reported one; with no track | 64; 43; 25 |
| all else | 84 |

So the search is not the main limit. Confirmation, substance and probation each take about two passes, one after the other. Letting them overlap, for replies that are on time for a dated pulse, could win up to half of these.
It weakens the guards against phantoms, so it needs hundreds of runs of `formations`, and was not tried.

## A second target

These changes gave `formations`, seed 2500021, one second target. The shown target's last report had no velocity, so it was placed by the newcomer's, which was 70 m/s off.
Such a place now widens by 50 m a second, not 10 (`OnProbation.EvenIfTheShownTargetHasNoVelocityToTestThatBy`).

## What failed

| trial | result |
|---|---|
| Binary searches of 32 stations in lockstep, without branches | Bound by their instructions, and a tenth of `three-corridors`' tiles. The cells replaced them. |
| Three replies a pass for a reported track, and two once it has its report | A third fewer updates, for 0.4 point and 8% of p95. Only tracks that follow a Mode S aircraft stop at two. |
| At most 50 filter steps in an agreement, for 150, in the old order, with five stations at a pulse | 1 point lost, and twice the changes of id. That showed that the order mattered. |
| Starting looks back from receptions with the track's exact code | Not built. Of useful finds 15 to 50% have none, and 7000 is on half of the crowd. |
| The best fitting first on a quiet channel too | The same over 240 trials of a pair with an emergency, and nothing to gain there. |
| Searching only so many lit tracks' pulses in a tick, the oldest first | The p99 of steps fell by a third on `three-corridors` and a fifth on `dense-radio`, for 0.2 and 0.6 point, and 4% of p95 on the first. Probably a newer reply came first, and a track ignores older ones. The code is in the history. |
| Seeds in a beam from odds of 50,000, not a million | 0.15 point more on both, which is about the noise. Not kept, since more seeds are more chances of a phantom. |
