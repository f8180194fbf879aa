# What still loses the slots of real arrival times

**Problem.** LocaRDS (Schäfer, Strohmeier, Leonardi and Lenders, 2021; the OpenSky Network) must fill 85% of its slots. [The last guess](thin-hearing.md) was that rough surveys hold it back.

**They are rough, and that is not it.** An offline fit to ADS-B of 30,000 replies puts the well-heard sensors 5 to 35 m off their listed places. About half are also 40 to 60 m higher than listed, which is the geoid there.
After that fit the stamps scatter by 7 to 11 m. The engine was then given those places, as a bound on what learning them could gain.

Each figure is the mean of four runs: both halves of the aircraft, from two starts 11 s apart.

| | slots filled, % | p95, m |
|---|---|---|
| As it is | 70.8 (66 for the odd half, 75 for the even) | 48 to 69 |
| With the fitted places | 70.1 | 43 to 53 |
| No clock is ever upset, alone or with all | 74.9 | 47 to 61 |
| That, and a tenth of the wander | 76.0 | 45 to 60 |
| That, and the fitted places | 78.3 | 41 to 55 |

So better clocks alone end near 78%, and none of these was built. Each missed slot was put down to the refusal of its sharpest fix:

| points lost | as it is | in the last row |
|---|---|---|
| No fix at all | 9.4 | 7.3 |
| The gate: a place, an echo or an altitude | 10.3 | 2.7 |
| The track doubts its last fix, or may hide a turn | 2.9 | 4.9 |
| The watch for jumps | 2.7 | 3.5 |
| The watch for echoes, mostly on fixes good to 22 m | 1.3 | 1.6 |
| Too uncertain | 1.9 | 0.6 |

Ten points are then in the tracks' watches. Those expect a fix every second or so, and a quarter of these slots have only one reply that five stations hear.

**The false upheaval** of the odd half came from two jolts of one station by one aircraft, and one wild stamp of another. That aircraft had jolted some station twenty times in the two minutes before. Eleven clocks were then lost, and most stayed so for ten minutes or more.
Taking it back was not built: under five aircraft the new clocks are too rough to show that the old ones had not been pulled.

## What was then built

All choices were made on the first 15 minutes, as the mean of four runs: both halves of the aircraft, from two starts.

| | slots filled, % |
|---|---|
| Before | 58.9 |
| A lost clock whose GNSS is trusted again is looked for where that says. It is still used only once replies have measured it. | 63.2 |
| Also, an aircraft that has jolted clocks four times in two minutes cannot give a station its second jolt | 67.0 |

The clocks had been lost because an upheaval opens each rate by 1,000 ns/s and holds none for 20 s, which is just when an unheard clock passes the 20 µs at which it is forgotten. The finder then wants six replies in 8 s.

| runs | before | after |
|---|---|---|
| The whole half hour: odd half | 64.9% | 73.1% |
| Even half | 75.1% | 75.1% |
| `trial.py`, on its fixed grid | 66.3% | 66.1% |
| The last 15 minutes, which nothing was chosen on: odd half, run from the beginning | 74.7% | 78.0% |
| The other six runs of those minutes, four of them from a cold start | 76.9% | the same |

No report was over 150 m off, but for those whose ADS-B is 100 km off. The p90 and p99 of age are as they were. **The whole gain is that one false upheaval,** which is also what the rule was chosen on. Runs that had none are unchanged, and the target of 85% is missed.

In 100 thin simulated skies of 200 s under drags and steps, neither build had a wrong report, and five runs differed at all. 400 short attacks in odd networks had the same figures. So the simulator hardly reaches either rule, and each has a test made for it.

## What stands in the way

Each of these was tried by itself on the first 15 minutes, with no upheaval, where 67.0% are filled. A change of nothing much moves that by a point or two.

| tried, and not kept | slots filled, % |
|---|---|
| A tenth of the wander; a quarter | 63.2; 65.8 |
| Learning from a held aircraft each 1.5 s; each 2 s | 66.7, with one report over 150 m; 66.1 |
| A bias of 12 ns for a station with no beacon | 65.8 |
| Altitudes good to 40 m, for 75 | 65.3 |
| Clocks are used at 100 ns, for 70 | 66.5 |
| A reply bears a clock out if it tests it to 350 ns, for 200; or however badly | 68.8; 69.4. Both ease a check. |

So sharper clocks are not what is lacking. The 33 points that are missed there:

| points | the sharpest fix of the slot |
|---|---|
| 9.7 | None, with some of its stations lapsed. Mostly that is the one far station that gives the geometry, and for that very reason the reply tests its clock only to 2 to 5 µs. |
| 3.1 | None, though all its stations were in use: the geometry is too poor. |
| 1.7 | No reply was solved. |
| 9.3 | The track is too uncertain, or may hide a turn. Those fixes state 70 to 100 m and are 50 m off at the median, so the statement is about right. |
| 5.5 | The gate. Their fixes state 70 to 180 m. |
| 2.9 | The watches for jumps and echoes, and the rest |

The bound of 92% took each station's offset from ADS-B, let any reply count as a measurement of its clocks, and assumed no turn. Aircraft that fly far outside five stations can be reported so, but not with a check that is independent of GNSS.
