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
