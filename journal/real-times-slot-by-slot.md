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
Taking it back was not built: under five aircraft the new clocks are too rough to show that the old ones had not been pulled. Weighing an aircraft's jolts by how many it has given may be simpler.
