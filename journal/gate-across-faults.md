# The gate across faults, and Mode S by frame

**Problem.** After [the gate in packs](gate-in-packs.md), Mode S lanes took 320 ms a second on `nation`, and the tiles' gate 53 more. The aim was 110, and half of the old cost on sparse loads.
**It was missed:** they take about 215 and 30. A sampler of call stacks gave these, in milliseconds a second. The two runs were on a busy machine, where the untouched tiles took 466 and 475.

| `nation`, from the 11th second | before | after | what stands in the way |
|---|---|---|---|
| The gate: finding the doubts | 40 | 22 | Memory: 45 lines of covariances and 60 of effects for a fix |
| The gate: choosing and weighing the faults | 87 | 49 | Half of it is memory too |
| The gate, called by tiles | 53 | 30 | |
| Screening, and ADS-B and registers as they come | 67 | 40 | One or two lines for each frame in each tick in which it is heard |
| Groups | 33 | 28 | 25 receptions are calibrated for 12 that are kept |
| Solver, watches and tracks | 69 | 64 | No function has over a tenth. A track is 34 lines. |
| Reports' registers, sweeps and the rest | 24 | 13 | |
| **Mode S lanes** | **320** | **216** | |
| the same in the first 10 s | 795 | 485 | |

The earlier run ended at 30 s and the later at 40, which flatters the gate by up to a tenth. Side by side on one core, the steps below take about a sixth off whole lanes on `peak` and `ordinary-day`.

**The floor of 60 ms was too low for this machine.** A load that waits for the one before takes 200 to 360 ns from memory, and independent ones 20 to 27 ns each. A fix needs some 250 lines, which alone is 45 ms.
Huge pages took a third off the first figure in a loop of loads, and nothing off the engine.

## What one gate has to do

| for one fix | `nation`, its first seconds | after 40 s | `ordinary-day` |
|---|---|---|---|
| effects of faults on its stations | 370 | 100 | 215 |
| faults touched; worked out; their sizes | 160; 55; 175 | 29; 12; 30 | 70; 36; 100 |
| faults of one station: looked at; worked out | 470; 54 | 80; 8 | 160; 12 |
| fixes whose timed height has over a tenth of the risk allowed; over all of it | 64%; 40% | 26%; 14% | 52%; 32% |

So a bound that clears a fix with no work for each fault was not built. A quarter to two thirds of the fixes are too near the limit for one, and those are the ones with many faults.

## Each step

Whole lanes, with Mode A/C, side by side with the build before. Each pair is the first 10 s and then the rest.

| change | `peak` | `ordinary-day` | reports |
|---|---|---|---|
| Receptions are taken frame by frame, and a long frame's copies only until one can add nothing | 1%, 2% | 0, 1% | The same on `peak`. Elsewhere 2 in 1,000 differ, by the order of one tick's frames. |
| With that, each fetch starts before the Mode A/C half's work | 5%, 8% | | The same |
| Faults are summed eight at a time, and their sizes follow in full packs, in Highway. One line for each station. One inverse for two. | 8%, 5% | 11%, 9% | The same but for rounding |
| The echo watch needs no trial if the fix itself keeps to the course. Sizes are copied by fours. Sweeps fetch ahead. | 3%, 4% | 3%, 4% | The same |
| A fix with no timed height is not weighed for one. A fix whose timing is coarser than 150 m takes on its track's doubt of the height. | 3%, 2% of Mode S alone | 2%, 6% of it | Change |

The last costs 0.02 point of Mode S delivery on `ordinary-day`, of the 0.05 that this work may spend, and none on `peak`, `dense-radio` or 200 odd networks. Heights move by under 0.04 point.

A pack of sizes comes from at most as many faults, which lie side by side, so one permutation for each number spreads a fault's sums over its sizes. The stories are summed in 16 parts on any processor.

**My wrong guesses.**

- That the work for each reception was the cost of screening. Going by frame gained almost nothing on sparse loads. A lane there has a dozen frames in a tick, and waits for nine fetches one after another. Starting them early is what gained.
- That full packs would make the gate four times cheaper. The arithmetic takes three times the cycles that I counted, and copying a fault into place costs as much as weighing it.

**Weighed, and not built.**

| | why not |
|---|---|
| Covariances in 16 bits | It saves 17 lines a fix. Between two groups of clocks that nothing ties, the rounding can exceed the result. |
| One linearisation for the solver and the gate | The solver's is in floats, which lose the height's weak direction. The gate's own takes 0.7 µs. |
| An idle fix that waits for an ADS-B position | Of 215,000 fixes in 20 s of `nation`, 75,000 were due, 58,000 averaged before a report, 32,000 were idle, and 49,000 were for a position, an altitude, a velocity or a callsign. It could spare an eighth, but fewer fixes have cost heights each time. It is the next thing to try. |
| Smaller saved state | Perhaps a third of a track's bytes are times of nine bytes each. They could count from the tick. |

## The publisher's long steps

The step of 60 to 110 ms was in the second second. No report had been made yet, so 30,000 Mode A/C plots were unexplained, and each was compared with 500 senders. The senders are now in order of latitude.

Under attack, the search for interference took 12 to 25 ms in one tick of each second. It compared every aircraft with every station, and swept a whole strip of the map for each one's neighbours. Both now use one k-d tree, which took only a quarter off: building it costs twice what sorting did.
So among over 3,000 aircraft, jamming is sought 100 ms before the verdict, in a tick of its own. In 45 s of `nation-attacked` the longest steps are then 6 to 10 ms, and four of them 10 to 12, on a machine that was heavily loaded.

## Three findings against 0.6.0

**Wrong reports amid scattering stations** (`scatter_in_dense_radio_gives_wrong_reports`). Nearly all came from fixes that had left out three stations of 12, and still misfit. Their ellipse was widened by the residuals of the best nine, which show a small part of the scatter. Four seeds, Mode S:

| | 0.6.0 | before | groups of 20 | widened 3 times more | 4 times | refused | **9 times** |
|---|---|---|---|---|---|---|---|
| reports over 150 m off | 3 | 41 | 15 | 26 | 16 | 13 | **9** |

The variance is now multiplied by the square of the number left out, and delivery is the same. Groups of 20 were tried on a slightly earlier build, which had 36. In those runs the fit also takes longer than 0.6.0's to recover, which is not mended.

**Fewer altitudes on `dense-radio`.** In the first seconds, uncorrected sites put some low aircraft 1.5 km above their altitudes. The check averages fixes as if their errors were all noise, so it remembered that for a minute.
While an altitude is in doubt, the check's lasting error now turns into noise over 5 s. Reports with an altitude went from 99.58 to 99.74%, for 0.6.0's 99.78. Widening the check once, when the doubt begins, gave only 99.61.
`nation` is still short, at 99.73% for 99.77. Without Mode A/C, 85 of its reports from the 5th second to the 35th lack an altitude, for 119 with 0.6.0. So the rest is probably in the slots that Mode A/C replies fill.
The fall to 98.0% on really built networks is no loss of altitudes. One draw of 66 had 18 Mode S reports and now has none, which the mean takes for 0%.

**A later first report.** Of 79 new aircraft on `dense-radio`, 75 are first reported at the same reply as before, and of 84 on `gnss-attack`, 81. The 95th percentile is the fourth slowest.
The four on `dense-radio` appear before the 16th second, and three of them then have two to five times the error that they had. Groups of 20 change nothing. So the sites' doubts are the likely cause, and not a lane's rules.
