# The fit's regions drifted apart

**Problem.** A sound network with one beacon a station (`bench/scenarios/formations.toml` with 330 aircraft, seed 6100504) put standing aircraft up to 191 m off after 53 s. The error had grown by 3 m a second. 0.4.0 did not.

**Cause.** The clocks were right. Stations of one beacon's cell had biases 520 ns apart, by the region that each belonged to. A region's biases have a free constant, which each fit chose by the median over its rim.
Two neighbours never quite agree on the step between them, so each fit moved the pair a little further. A median heeds only the largest neighbour, so nothing held the seams to the others. Any network of three regions or more could do it.

| option | result |
|---|---|
| The mean over the rim, for the median | Not built. Seams would stay shut, but all biases would still run away together, and a new station starts at none. |
| **One least-squares fit of all seams after each fit, which keeps the mean bias.** Only the later of two fits speaks for a seam. | That cell's biases stay within 20 ns. Mode S has no wrong report for 7, a p95 of 10.7 m for 31.7, and 99.98% delivered for 99.66. |

With 60 aircraft for 60 s, one seed of ten had shown it: seed 6 went from a p95 of 22.9 m to 16.0, and from 92.0% in the ellipse to 97.1. That is `Learning.TheFitsRegionsDoNotDriftApart`. The other nine moved by 0.5 m at most.

**What failed.** Twenty regular grids of about 320 stations never drifted, so the test flies a simulated map.
