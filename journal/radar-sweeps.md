# Using the radars

**Problem.** On the worst maps `corridor-all` delivered 75.6% in the corridor, and each hidden track
[searched the pool at every tick](pool-search-cost.md). Matching the tracks with the truth showed why. On map 21003
only 107 of 418 aircraft had a track after 55 s, beside 108 tracks of no aircraft. A reply reaches four stations
on average, most of them in one cluster, which gives a bearing. Any reception at a far station then gives a range,
and a ghost borrows the cluster's receptions from whoever is on its bearing.

More of the same did not help. These are cut down to 600 aircraft, and are the corridor's shares:

| maps 21003, 71009 and 311 | delivered % | p95 m |
|---|---|---|
| before | 52.5, 68.0, 84.7 | 20, 22, 15 |
| no extra doubt of a report amid clutter | 63.4, 85.4, 86.1 | 58, 40, 18 |
| a hundred times the income for initiation | 70.4, 71.6, 81.2 | 22, 22, 14 |

**Choice.** Passive secondary radar (01b4605; [the manual](../docs/mode-ac.md#radar-sweeps)). If a pulse's time and origin
are known, each reception gives an ellipse, which crosses the cluster's bearing. The interrogation is just one more
cue, so the contest and the filters took it almost unchanged.

I weighed two other designs, and built neither. A table of radars with their pulse rates and turns would date pulses
with no known aircraft in the beam, but a random stagger defeats it. Letting a track look only when a neighbour has
found a reply would have cut the looks about four times, and gives no range.

## What each step gained

One run of each map, which moves by half a point with any change. CPU is the mean of the three, on a busy machine.

| step | delivered % | CPU s |
|---|---|---|
| before | 52.5, 68.0, 84.7 | 16 |
| the cue, the search of the beam, and gaps by the shortest lag with enough votes | 88.7, 90.6, 93.4 | 21 |
| gaps by the most votes, with a bonus for those used lately; coasting over four pulses | 96.5, 97.8, 96.2 | 17 |
| only repeated answers choose a fit | 97.4, 98.3, 96.6 | 15 |
| one table says who looks; no tracing back, and little blind search, where beams are known | 96.5, 97.6, 93.8 | 7 |

- **The shortest lag was wrong** every few pulses. Two aircraft on one bearing agree at all stations of a cluster, so six
  votes can be one coincidence.
- **Half of the answers were outliers** after a cold start, from confirmed tracks that had taken a stranger's reply.
  Nearly all of those were single, as fruit is.
- **Real transponders differ** by up to 150 m in their delay, and the simulator's do not. I gave the second world that
  and a random stagger. It then gained nothing (86.4% to 86.7%), since most fits were refused for their scatter. Allowing that
  scatter and learning each track's delay gave 91.1%, and ten times the worth for a timely reply 93.0% (e8ff50a).
- **Weak sweeps are never dated.** Tracks that relied on beams alone lost 0.7 point of Mode A/C. Looking back four
  times a second when a report is lacking won it back for 5% of the CPU; searching at every tick did so for 36%.
- **Sweeps were followed everywhere** on a tenth of the busy continent, where the lanes deliver 99.9% unaided. Following
  them only near hidden aircraft (272ea1a) took that and the searches for new aircraft from 63% of the tracker's time to 39%.
- **Faster starts showed a Mode S aircraft as Mode A/C** once, in the second world, before any of its own replies was
  placed. A first report now waits for the squawk while a rumour at its level has one (c82835f), for 0.06 point.

## What did not pay

| trial | result |
|---|---|
| A well placed track rests until a report is due (2723951, removed in 401e0be) | 7% less CPU, 5% more p95, and three second targets in six runs. |
| Hiding the blips of known tracks from the search of the beam | Half the seeds, and 0.4 point less. It is kept for Mode S aircraft, where it took that search with dense radio from 2.4 s to 0.5. |
| Two looks in a pass for a settled track, not five | A tenth fewer updates, and 0.4 point less. |
| Looking back only between dated volleys | About 3% less CPU, and 0.3 point less of Mode A/C. |
| Scouting at every second tick, or only for thick volleys | 3 to 15% less CPU, and 0.15 to 0.5 point less. |
| A timely reply needs no extra gain for hanging on one station | 0.2 point more, and two second targets in six runs. |
| A looser bound on the search for agreeing receptions | 16% fewer steps, and no time that I could measure. |
| Five known aircraft for a fit, vaguer scouts, weaker seeds, more first savings | Within 0.2 point. |

Only the first was committed.

## Result

At c82835f, 60 s each, on the worst of seeds 73001 to 73010, which nothing was tuned on. There were no false reports
in those 20 runs, nor in the four of the last two columns.

| | target | new seeds | old bad maps | before, on those |
|---|---|---|---|---|
| `corridor-all`, delivered in the corridor | 95% | 99.0% | 96.9% (71009), 95.4% (311), 98.8% (21003) | 75.6% (71009) |
| its p95 | 20 m | 11.6 m | **22.3**, 12.5, 17.5 m | 25 m |
| `corridor-half`, Mode A/C delivered | 98.5% | 99.0% | 99.4% (71009) | 96.4% |
| first report, p95, `corridor-all` and `-half` | 5 s | **6.0 and 11.1 s** | 4.2 to 4.6 s | |

A run has about 20 new aircraft, so its p95 is nearly its slowest. It was within 5 s in 15 of the 20. The slow ones that
I looked at met a gap of 2 to 3 s between passes, and then needed several [sure passes](phantoms.md).

The second world, seed 91001, 40 s, Mode A/C delivered, with e382d60 first and a build just after c82835f second. They differ in the other work on the
tracker too.

| `corridor_half` | `_radars` | `_staggered` | `_wide_beams` | `_one_pulse` |
|---|---|---|---|---|
| 94.9, 97.7% | 85.1, 92.3% | 86.4, 93.6% | 97.3, 98.6% | 99.9, 99.9% |

What is left there is under radars in line with the corridor. Some 100 aircraft answer one pulse, and a single reply is
hardly evidence. Judging the replies of a pass together should mend that.

## Cost

**The target of 1.5M receptions a second for `three-corridors` is still far off.** Seed 53, 40 s, has 4.68M, which allows
3.1 s. Side by side on a busy machine, e382d60 took 18.1 and 20.7 s and this 13.3 to 14.4 s, or 0.34M a second.
Timers in a copy gave the work, in a run of about 13 s:

| work | count | s | floor, s |
|---|---|---|---|
| outside the tracker | 4.68M receptions | 3 | |
| contests, filters and codes | 166,000 and 103,000 | 3.3 | 1.3, for one reply in each pass |
| looks in beams, with the table, without contests | 258,000 | 2 | 0.3 |
| scouts, and looking back, likewise | 330,000 | 1.7 | 0.2 |
| new aircraft, with the cold start | | 1.7 | 0.3 |
| sharing out | | 1.1 | 0.2 |
| following sweeps | | 0.4 | 0.1 |

The floors are estimates. Their sum with the first row is 5.4 s, so the target needs a cheaper filter and
cheaper lanes as well. The looks fell from 1.65M to 0.6M, and the tracks' updates are now the largest part.

Ten times the aircraft, stations and corridors of `corridor-half` (25 s, 10.4 times the receptions) took 40.4 s against
a mean of 3.3 s for three maps, which is 12.3 times. Those nine runs took from 2.5 to 4.1 s, so 12 is neither met nor ruled out.

Eight threads took 3.8 and 5.7 s of wall time against 15.5 s for one (bf09656), with the same bytes, on a machine with more
work than cores. That is 4.1 times at best, so 5 is not shown. Sharing out and following sweeps are serial in each tile.
