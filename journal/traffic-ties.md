# Tying islands of time by aircraft

**Problem.** When the beacons along a line fail, the network falls into islands whose clocks may not be mixed. An aircraft
near the line may then have too few stations on either side. In release 0.1.0 that took `clock-faults` down to 98.69%
delivered, for a target of 99.5%.

## Options

Coasting on the old tie would break the promise that calibration is under 2 s old. Instead a sampled reply that both islands
hear is solved on one of them, with the other's offset as a fifth unknown. A line through the last 2 s of these gives offset
and rate. The tie lapses like one by beacons, and each station still needs a fresh beacon of its own (217c148).

The same program, with the ties switched off and on:

| | islands kept apart | tied by aircraft |
|---|---|---|
| `clock-faults`, worst of seeds 101 to 110: delivered | 99.18% | 99.75% |
| for four stations | 98.77% | 99.66% |
| horizontal p95 | 10.7 m | 9.7 m |
| second generator's `islands`, seed 101: delivered | 98.14% | 99.97% |
| horizontal p95 | 21.2 m | 18.3 m |

## Biases took up the tie's error

On seed 111 only 89% of ellipses held the truth. Against the truth, thirty-odd stations were right until their beacons came
back at 21 s, and then one side of the old line was 85 ns off, and took half a minute to recover. While the islands were
tied, nothing fixed how much of the difference between them was tie and how much was bias, and the two had drifted in step.
The beacons replaced the tie, and left the biases. The fit of biases was sure of them, having seen so many replies.

| seeds 101 to 120 | seed 111: in the ellipse | p95 | mean of 20: in the ellipse | p95 |
|---|---|---|---|---|
| biases fitted to every reply | 89.0% | 13.4 m | 95.4% | 8.99 m |
| **not to those that span a split** | **94.0%** | **10.4 m** | **95.6%** | **8.86 m** |
| that, and seams keep each side's median bias | 94.0% | 10.6 m | 95.6% | 8.87 m |

## Finding a clock sooner

A clock is found from the gaps between three receptions. Where its stamps keep UTC they already say which transmissions
they are of, so two will do. On seeds 101 to 106 that took the worst delivered share from 99.73% to 99.78% in `clock-faults`,
and from 99.93% to 99.96% in `bad-weather`.

## Three islands or more

Odd network 9310633 has five islands, which only aircraft tie. Its clock tables, laid against the truth, had two of them 220 to 490 ns off from 9 to 24 s, while each tie claimed 15 to 30 ns.
0.4.0 has the same code for ties; the draw had 5 wrong reports there.

A reply measured each part with all the others taken as right, and the answer was filed as that part against the reply's commonest one. So one island's error was charged to every other at once, each time with a small variance,
and the ties pulled against each other. With two parts there is no other, which is all that the tests had. Now each other part has an unknown offset too, which is eliminated.

| the other parts' standard deviation | 9310633: wrong, p95, in the ellipse | six islands on the grid, seeds 1 to 40: over 1 µs, worst | 12000458: delivered | `ordinary-day` 7101: delivered |
|---|---|---|---|---|
| none, as before | 42, 96 m, 48% | 4, 9,552 ns | 89.7% | 94.71% |
| **40 ns, the worst that a tie may be** | **0, 35 m, 84%** | **0, 338 ns** | **89.4%** | **94.47%** |
| 100 ns | 0, 33 m, 85% | 0, 183 ns | 69.9% | 94.31% |
| 300 ns | 0, 32 m, 88% | | 69.8% | |

On 60 new draws of coasts and hills with 14 to 90 stations and at least 25 aircraft (the first such from 12000001), 13 changed at all. Their mean delivery went from 92.41 to 92.37%, and no wrong report came or went.
`clock-faults` 7101 and 7102 deliver the same as before. `ordinary-day` 7102 falls from 93.97 to 93.14% (0.4.0: 95.53%). 20 ns gives 93.83% there, but leaves 6 wrong reports in 9310633.
Taking parts as right while an older beacon measurement still joins them gave 93.16%, so it was dropped.
Giving the height a twentieth of its weight also left no wrong report in 9310633, at a p95 of 41 m and with 79% in the ellipse.

## A held tie lagged

Islands of crystals stood 100 to 270 ns off for minutes, while their ties claimed 12 to 25 ns. Each fit held the change of rate to 3 ns/s, as if the last rate were exact.
Crystals wander faster than that lets the rate follow. The line runs through the last 2 s, so it is then off at the present by a second's worth of the rate's error.

| the rate's step | in the ellipse: 11002599, 11002672, 11002852 | 11002672 delivers |
|---|---|---|
| 3 ns/s | 84, 82, 77% | 86% |
| 10 | 95, 95, 99% | 87% |
| 30 | 97, 95, 98% | 83% |

I chose 15.

## Islands that vouched for each other

In odd network 11005940, two islands west of an airport drifted from three east of it at 120 ns/s, up to 1.4 µs, and 92 reports were 160 to 330 m off. All the aircraft were low and between the two groups, so their places took the offset up.
Every tie still claimed 40 ns. The prior that I chose above was the cause: each reply assumed anew that all other parts were within 40 ns, so each eastern island was measured against its own neighbours and filed against the west.
No width of that prior is sound, since it is counted once for each reply.

Now a reply has a free offset for every part, and is split into independent sums of them. Each island's neighbours are fitted together from those sums, and the covariance says which ties hold.
One fit of all islands would be simpler, but its cost grows with their cube, inside the tick.

| | wrong reports | delivered | 3-D p95 |
|---|---|---|---|
| 11005940 | 92, now 0 | 53%, now 57% | |
| 9310633 | 0 | 95%, the same | 50 m, now 46 |
| 12000458 | 0 | 88%, the same | 52 m, now 59 |
| 11002599 | 0 | 95%, the same | 80 m, now 69 |
| `ordinary-day` 7101 | 0, now 1 | 94.3%, now 94.5% | |

The odd networks' new figures also have a change to which sites are suspect. The test is `OddNetworks.IslandsThatOnlyAircraftTieDoNotDriftApart`.

One dense fit of all tied islands was built after all, as a second pass over the old pairs (b3a34ca1). It too left no wrong report in 11005940, and gained it 3 points. It gained nothing on `ordinary-day`, and stops at 256 islands, so it was not kept.

## The cost of holding neighbours

On `ordinary-day`, 18 islands are nearly all neighbours. Each one's fit added every crossing of the last 2 s again, ten times a second: 42 of the calibrator's 66 ms a second, and ticks of 10 ms.
Crossings are now summed once for each set of islands that they name, and each fit adds those sums. The estimator is the same, but for rounding.
From 10 to 30 s the calibrator takes 31 ms a second for 62, side by side, and its longest tick 4.8 ms for 9.5.

Running sums from one adjustment to the next were not built. A crossing is in terms of stamps, so that it stays true as the clocks move. Its misfit, its islands and whether it is an outlier all change with each adjustment.
One graph is the dense fit above, which lost.

**Seconders.** In a city where 200 stations hear 66 beacons, each two cells have 200 bridges, and every two of those were compared (`dense_network_cost_grows_fast`). A bridge now stops at the first that agrees with it, with the same result.
The calibrator still takes 130 ms a second there, for 12 in a town with a tenth of the paths, so it goes by the paths. The fits take 185 ms. A reception costs 2.4 times the town's, for 4.1, of which the fits' own speed-up is a part.
