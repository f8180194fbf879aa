# The verdict was fit while some aircraft went without reports

**Found by** the scenario `bad-stations` (N17).

**How it showed.** An earlier build delivered 87% under a fit verdict.

**Cause.** The verdict knew of faults that calibration had found, and of complete silence. It did not count withheld updates.

**Fix.** The judge keeps what last became of each Mode S aircraft in view. If three or more, and over 5%, are owed a report, the verdict is degraded with
`aircraft_unreported`. Complete silence is judged from the same table. A report clears its aircraft at once, so the reason ends with its cause.

**Test.** `Judging.AircraftInViewThatGoWithoutReportsDegradeIt`.

**Cost.** The publisher keeps a row for each aircraft. After a cold start the verdict is degraded for a few seconds, until the aircraft that were heard before calibration
are reported. In 40 s of seed 81001, the reason stood for 3 s in `bad-stations`, `bad-weather`, `late-links` and `clock-faults`, which deliver 99.9%. It stood for
8 s in `few-beacons` and 15 s in `ordinary-day`, whose calibration starts slowly.

**What is left.** Lanes name only gaps of two slots or more, and tiles name none, so scattered single misses and Mode A/C do not count.
