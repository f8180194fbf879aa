# Odd networks gave wrong reports. Open: doubt gives silence

**Found by** `bench/odd_networks.py`. [Accuracy](../../docs/accuracy.md#odd-networks) has the figures, and `bench/odd_networks_known.txt` the seeds.
[The fit](../one-fit.md), [the gate](../gate-on-risk.md), [a better test for faults that begin](../faults-that-begin.md) and [tests that age](../tests-that-age.md) mended most.
Each new set has found more, so the next may too. These are all the sets of 1,000 since the fit, as drawn:

| from | commit | miss | delivered | the misses |
|---|---|---|---|---|
| 11000001 | f1ca0103 | 9 | 91.5% | Eight had a fault that began in mid-run. |
| 11001001 | cd7a1667 | 4 | 92.3% | 11001469 and 11001510: far aircraft, 4 reports each. 11001050: a squawk taken for an altitude. 11001551: one Mode S report 1.9 km off, from untested fixes that agreed on a leap. |
| 11002001 | a875c7f4 | 2 | 91.3% | 11002062: [a fault that only another region saw](../tests-that-age.md#two-regions). 11002599: [a loose tie by aircraft](../tests-that-age.md#loose-ties). |
| 11003001 | dd6f631d | 2 | 93.4% | 11003552: a far aircraft with a faint echo. 11003820: [the map of echoes diverged](../errors-by-station.md#what-the-next-draws-showed). |
| 11005001 | a27ea1f1 | 2 | 91.6% | 11005167: [a ghost in the paths](../errors-by-station.md#what-the-next-draws-showed). 11005940: [tied islands drifted apart](../traffic-ties.md#groups-that-drift-apart). |

11001510, 11002810 and two draws with `--mode-ac-share 0.85` had [causes of their own](../errors-by-station.md), and pass now.

From 11001001 on, a draw is also judged with its first 10 s. [A lone beacon that creeps under one aircraft](../tests-that-age.md#a-creep-that-passes-for-a-standing-fault) is mended
(`FewStations.ALoneBeaconThatCreepsUnderOneAircraftSpoilsNoFix`). These silences are open too:

| kind | draws | cause |
|---|---|---|
| `ordinary-day` is 2.8 points below 0.4.0 in the first minute of seed 7101. | | [A slow start](../gate-on-risk.md#the-first-minute-of-ordinary-day), at no one site. |

**What failed.** Refusing every Mode S fix until aircraft have borne its stations out took 40 ordinary draws from 90 to 71% delivered. A doubt for each cell, from how far its beacon's paths disagree,
removed none of the wrong reports in the first 1,000 draws' failures, and cost them 3.6 points.

0.4.0 gave over 10 points fewer reports than 0.3.0 in draws 12, 313, 349, 351, 381, 554, 578, 654, 731, 796, 862, 876 and 914, counted from 1,000,000. The last now delivers 91%, for 0.3.0's 97%. The others were not compared again.

**Tests.** `KnownSeed.OddNetworks`, `OddNetworks.GiveNoWrongReports`, `OddNetworks.AFaultThatBeginsAmongFewStationsSpoilsNoReports`, `OddNetworks.ASiteThatCreepsUnderModeAcTrafficSpoilsNoReports`, `OddNetworks.AFarAircraftIsNotReportedBehindItsTurn`, `KnownBug.AnOrdinaryDayStartsSlowly`.
