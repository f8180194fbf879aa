# Searching a crowd on packed receptions

**Problem.** The corridor's tile was the longest serial step of every large run, and [the last attempt](crowd-search.md) had taken only a tenth off it.

**Method.** The lanes' outputs of eight seeds of `dense-radio` and three each of `three-corridors` and `nation-attacked` were recorded, for 25 to 40 s, and replayed into calibrator, tiles and publisher.
A harmless change moves the mean Mode A/C delivery by 0.2 point on the first and 0.1 on the second. The machine's speed varied by half, so times compare only within a table.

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

## What failed

| trial | result |
|---|---|
| Binary searches of 32 stations in lockstep, without branches | Bound by their instructions, and a tenth of `three-corridors`' tiles. The cells replaced them. |
| Three replies a pass for a reported track, and two once it has its report | A third fewer updates, for 0.4 point and 8% of p95. Only tracks that follow a Mode S aircraft stop at two. |
| At most 50 filter steps in an agreement, for 150, in the old order, with five stations at a pulse | 1 point lost, and twice the changes of id. That showed that the order mattered. |
| Starting looks back from receptions with the track's exact code | Not built. Of useful finds 15 to 50% have none, and 7000 is on half of the crowd. |
| The best fitting first on a quiet channel too | The same over 240 trials of a pair with an emergency, and nothing to gain there. |
