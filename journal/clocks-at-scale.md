# What the clocks cost in a large network

**Problem.** Apart from the fit, calibration runs on one thread of every node, and each tick's reports wait for it. It took 0.3 core on `nation-attacked`, with ticks of 50 ms, and 0.77 core with 10,000 stations and dense radio.

**Method.** Only the calibrator ran, on stored input, and was timed from 8 s after a cold start: `nation-attacked`, seed 71, for 40 s; `continent`, seed 73, for 20 s; and the giant, seed 72, for 14 s. The machine was so busy that one program varied by a quarter.
Figures that are compared ran side by side, once each. They are milliseconds of CPU a second.

## The floor

| work | how much on `nation-attacked` | at least |
|---|---|---|
| Updates of 32 filters of 134 states | 19,000 of rank one a second, of 9,000 products each | 15, at four products a cycle |
| Placing and testing a reply | 2,000 a second, at about 6 µs | 12 |
| Hearing | 56,000 receptions and 40,000 batches a second, with a miss of the cache each | 10 |

The giant has 416,000 receptions and 400,000 batches a second, so hearing alone needs about 80.

## Regions of clocks

| change, each on top of the last | `nation-attacked` | p99 of a tick |
|---|---|---|
| Before. 43% was the update of the covariance, which wrote both triangles, one of them across the cache's lines. | 301 | 47 ms |
| Keep one triangle, and work on eight numbers at a time, with AVX2 where there is one | 192 | 23 ms |
| Compare a known clock with its beacons every 900 ms, not 300, with nearly three times the weight | 181 | 17 ms |
| Under many aircraft, wait for a reply that ten clocks want | 153 | 13 ms |
| A flat table of aircraft, and one look at each station's record | Within the noise | |

Later, a hash table of open replies and a plain inverse in place of Eigen's LDLT took a tenth off what was left, measured against the fits' time in the same three runs. That leaves about 100.

**What failed.** Plain arrays for the eight numbers: the compiler added them in vectors, and then stored them one by one. That gave 241 for 318.

Each number has its own sum, so AVX2 changes no bit.

## Fits during an attack

In the 10 s after spoofing began, `nation-attacked` made 54 fits, where the 10 s before had 17. Beacons' filters lag behind a drag, so stations went back and forth between them and aircraft, and each change asked for a fit.

| change | fits | `gnss-attack`, seed 81: delivered, and in the area |
|---|---|---|
| Before | 54 | 99.48 and 97.6% |
| A beacon takes over again once it agrees with the replies. Meanwhile its paths to such stations are not watched. | 50 | 99.73 and 98.6% |
| **It waits until the spoofing ends, where aircraft can time the station.** The paths as above. | 41 | 99.73 and 98.6% |
| [No clock from its beacons while it is contradicted](time-sources.md#when-beacons-take-over-again) | 27, with other changes to the fit | Not run |

## Beacons

| change | the giant | other effects |
|---|---|---|
| Plan the graph of cells in flat arrays, and keep the paths' means beside each other | 769 to 651 | The same to rounding. |
| Over 500 stations, place the clocks every 200 ms, and over 4,000 every 300 ms | Placing took about 300 and now takes 130, in runs that were not side by side | On `continent`, Mode A/C delivers 99.34% for 99.39 at either pace. The p95 rises by 0.1 m at most. |
| The six made-up draws of the cells' errors use the last elimination again | 3.4 to 1.6 ms a time, with the first row | The same to rounding. |
| Fetch a reply's stations ahead, and order the cells without merging | A twentieth, to about 400 | The same bytes. |

The aim was 300. The profile is now flat, and most of it is misses of the cache in records of a kilobyte for each station.
A large network always had news that brought the next update forward, so it ran every 100 ms. The only news that cannot wait is a clock in doubt, and that needs a refusal and no update.

## Why regions are not units of the cluster

They read nothing of each other, so they could be. But all 32 now take 0.07 core, and a step of GNSS must reach the gate within about 0.3 s, of which two more messages and a vote would take a good part. It was not built.
