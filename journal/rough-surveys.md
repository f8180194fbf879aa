# One spread for sites that are all off their surveys

**Problem.** With sites surveyed to 30 m, a large region adopted a fault for nearly every one, some 150, and set each against every other fault. The fits never finished, and the gate weighed 1,700 rivals. It cost five times a sound network, and the p95 was 16 m for 7.

| option | |
|---|---|
| Cheaper rivals | They were a third of a fit. Not built. |
| A place for each site among the fit's unknowns | Weighing goes by the square of the unknowns, which would be four times as many. Not built. |
| **Fit all places first, with one learned spread, and search for faults from there** | The adjustment was only a tenth of the cost, even with 450 more unknowns. |

It begins once one site in twelve has an adopted place of under 120 m, and ends if the spread falls under 3 m. So a sound network never runs it. A site is moved by at most four spreads, and the rest is found and named as before.
Each place's variance goes to the gate, which replaces a flat allowance of 15 m.

The peak's network under 1,000 aircraft, seed 11, 40 s. CPU is of fits, calibrator, lanes and tiles, in ms a second, for the first 10 s and then the rest.

| surveys to | spread learned, m | CPU | p95, m | heights: Mode S; Mode A/C, % | in the ellipse, % |
|---|---|---|---|---|---|
| 1 m | | 92; 55 | 7.4 | 86.9; 31.5 | 97.7 |
| 12 m | 11.6 | 144; 157 → 186; 73 | 14.7 → 10.2 | 75.1; 10.0 → 84.1; 24.4 | 99.8 → 96.4 |
| 30 m | 28.6 | 272; 308 → 220; 80 | 16.2 → 9.3 | 73.4; 8.2 → 84.2; 23.0 | 99.6 → 97.5 |

Three other worlds of 100 stations went from a p95 of 19 to 21 m to 9 or 10. This mends `rough_survey_costs_sevenfold`, but not its `--echoes`.

**What failed.** At first the calibrator's own cost rose sevenfold. A station that has been moved is no bridge between beacons, so every cell became an island, tied by aircraft. A usual shift now leaves it one.

**The price.** A site that is within four spreads of its survey is corrected, and no longer named.

## Small networks too

**Problem.** In one world of 22 noisy stations with surveys 10 m off, the 95% ellipses held 74%, for 0.6.0's 92. That was chance: on eight maps of it, 0.6.0 holds 55 to 95%, and 81.5 on average, for 80.4.
Only regions of over 80 stations learned a spread. A smaller one adopted its worst sites, and took the rest for exact.

**Choice.** Any region learns it, once four sites are off. With two, the figures were alike. The eight maps then hold 86 to 99%, and 96 on average.
The 266 odd networks of the paired comparison, whose surveys are sound but for one fault, keep their bytes.

| 50 new worlds of 8 to 60 stations, with surveys 5 to 30 m off, most with a fault too | before | now |
|---|---|---|
| in the ellipse, mean, % | 53.8 | 87.6 |
| worlds under 85% | 39 | 12 |
| horizontal p95, mean, m | 42.7 | 24.2 |
| delivered, mean, % | 93.1 | 94.5 |
| reports over 150 m off | 58 | 5 |
| CPU for 60 s, mean, s | 2.5 | 0.9 |

No world has more wrong reports. Some deliver less: one of ten stations 59% for 84, where it had 44 wrong reports.

**What failed.** At first, an edit that moved all 20 stations by 222 m passed for a spread of 52 m, and shifted every fix by 180. `AllOfThemMovedAlikeShiftNothing` showed it.
The spread is now given up if the beacons part from the stations by 100 m, or if it passes 40 m in a small region. In 120 edits that move a quarter to all of the stations by 89 to 666 m, no more fixes are wrong than before.

**What remains.** Among some ten stations, or with surveys 5 m off, four sites are often never adopted, and nothing changes. A misplaced beacon can also keep the ellipses too small.
