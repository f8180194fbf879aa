# GNSS clocks were trusted by a timer, and their age was invented

**Found by** independent testers (models): `gnss_calibration_age_is_false`, `dead_gnss_stations_count_as_usable` and `wrong_reports_after_stop_and_gnss_step`.

**How it showed.** A station that nothing had measured for 9.4 s stated an age of 1.0 s. Dead stations counted as usable for a minute. After a step of GNSS during a stop, up to 29 reports were 150 to 234 m off.

**Cause.** A trusted GNSS clock stayed fresh for 10 s, or 60 s beside a live neighbour, and each whole second counted as a measurement.

**Fix.** Every clock lapses 2 s after the last reply that bore it out, and states that age. In files that was enough, but a paused cluster still gave up to seven wrong reports.
So after a stop under more than eight aircraft, the gate allows for a step of many clocks for 0.5 s. If the stop ends in a backlog, all clocks are measured anew.

The draws are those of `bench/odd_networks.py --attack`. The middle column has only the 2 s rule.

| | 0.5.0 | the 2 s rule | also never holding a clock's rate by GNSS |
|---|---|---|---|
| Wrong reports in 160 steps from 900780000, each with two stops of 6 s | 13 | 2 | 0 |
| Wrong reports in the nine [slow drags](slow-drags-of-gnss.md) | 12 | 9 | 3 |
| Delivered in 100 draws from 900770000, less their attack | 91.3% | 91.4% | 90.3% |
| Delivered by five sound stations under three aircraft, 40 worlds | 68% | 68% | 28% |
| Slots filled in LocaRDS | 70.8% | 59.4% | 20.4% |

**Cost.** That of LocaRDS, whose stations hear few replies. With no beacon, a sky of Mode A/C alone gives no reports.

**What lost.** Never holding a rate, for its silence. Measuring all clocks anew after every stop, or allowing for a step for 1 s: each cost `TheFirstReportsAfterAStopAreRight` 0.8 point.

**Tests.** In `TimeSources`: `AGnssClockLapsesAsSoonAndReportsStateItsTrueAge`, `AGnssStationThatFallsSilentIsSoonUnusable` and `AStepOfGnssDuringAStopSpoilsNoReport`.
