# Odd networks gave wrong reports. Open: doubt gives silence

**Found by** `bench/odd_networks.py`. [Accuracy](../../docs/accuracy.md#odd-networks) has the figures, and `bench/odd_networks_known.txt` the seeds.
[The fit](../one-fit.md), [the gate](../gate-on-risk.md), [a better test for faults that begin](../faults-that-begin.md) and [tests that age](../tests-that-age.md) mended most.
Most new sets have found more, so the next may too. These are all the sets of 1,000 since the fit, as drawn:

| from | commit | miss | delivered | the misses |
|---|---|---|---|---|
| 11000001 | f1ca0103 | 9 | 91.5% | Eight had a fault that began in mid-run. |
| 11001001 | cd7a1667 | 4 | 92.3% | 11001469 and 11001510: far aircraft, 4 reports each. 11001050: a squawk taken for an altitude. 11001551: one Mode S report 1.9 km off, from untested fixes that agreed on a leap. |
| 11002001 | a875c7f4 | 2 | 91.3% | 11002062: [a fault that only another region saw](../tests-that-age.md#two-regions). 11002599: [a loose tie by aircraft](../tests-that-age.md#loose-ties). |
| 11003001 | dd6f631d | 2 | 93.4% | 11003552: a far aircraft with a faint echo. 11003820: [the map of echoes diverged](../errors-by-station.md#what-the-next-draws-showed). |
| 11005001 | about ecde7bbe | 2 | 91.5% | 11005940: 92 reports, as [two groups of islands drifted apart](../traffic-ties.md#islands-that-vouched-for-each-other). 11005167: a first report 1.4 km off. [A cell's clocks were 2.5 km off](../errors-by-station.md#what-the-next-draws-showed) for a second, and the one reply that could be solved fitted without a sound station. Such a fix no longer confirms a track alone. |
| 11004001 | 8388ae07 | 1 | 91.3% | 11004900: three reports of up to 194 m. The only aircraft was so slow that it left one reply, so no creep was weighed. Ten draws held under 85% in the ellipse, and two kinds pooled just over 98%. |
| 11006001, stopped after 728 for want of processors | about 48e0f5a1 | 2 | 91.6% | 11006153: [a reflector that passed for a path's echo](../tests-that-age.md#a-reflector-that-passes-for-a-paths-echo). 11006678: [an echo that no residual shows](../unseen-echoes.md). |
| 11007001 | 97f8b126 | 0 | 90.8% | None. 15 reports were wrong in all. 11007664 is silent for its lone beacon, where 0.4.0 delivers all. |
| 11008001 | about 115e12ec | 0 | not kept | None. 11 draws held under 85% in the ellipse, where 10 are allowed. |
| 11009001 | 046efeda | 2 | 90.2% | 11009333: 45 reports in a row, by [an adopted echo that the map left in](../unseen-echoes.md#an-echo-that-the-story-had-and-the-map-did-not). 11009303: one report 187 m off, by [a track that coasted through fixes in doubt](../gate-on-risk.md#a-track-that-coasts-through-doubt). 0.4.0 misses in 40 of these draws, and delivers 94.0%. |
| 11010001 | 0206dd97 | 0 | 90.6% | None. Of 2,665,685 reports, four were wrong: one each in 11010395, 11010551, 11010685 and 11010920. The first 10 s add one each in 11010062, 11010336 and 11010592. Ten draws held under 85% in the ellipse, the most allowed. 58 delivered under half, 45 of them among the 723 with a faulty site. 0.4.0 was not run. |

At 0206dd97 none of the 137 draws of `--known` misses. They include 11009303 and 11009333.

**15330137** was found in 200 draws that were made to measure another change. It has seven stations and 238 aircraft, and at 22 s a `sector_echo` of 59 m begins at one station.
From 6 s later, 9 of its 8,826 reports are 150 to 173 m off. They are of two Mode S aircraft, and four are in a row. It is not in `--known`. It has [an entry of its own](echo-that-no-reply-tests.md).

9310103 missed again once more of its fixes were in doubt. Its sightings grew vague, and that widened the tolerance for a Mode A/C track that fills its gaps. So a neighbour 190 m away went out under its address.
A follower that has been seen to stray now has to come back within 100 m (`Hover.AVagueSightingDoesNotBringBack…`).

11001510, 11002810 and two draws with `--mode-ac-share 0.85` had [causes of their own](../errors-by-station.md), and pass now.

From 11001001 on, a draw is also judged with its first 10 s. [A lone beacon that creeps under one aircraft](../tests-that-age.md#a-creep-that-passes-for-a-standing-fault) is mended
(`FewStations.ALoneBeaconThatCreepsUnderOneAircraftSpoilsNoFix`). That costs thin skies much silence. [The slow start of `ordinary-day`](../gate-on-risk.md#the-first-minute-of-ordinary-day) is mended.

**What failed.** Refusing every Mode S fix until aircraft have borne its stations out took 40 ordinary draws from 90 to 71% delivered. A doubt for each cell, from how far its beacon's paths disagree,
removed none of the wrong reports in the first 1,000 draws' failures, and cost them 3.6 points.

0.4.0 gave over 10 points fewer reports than 0.3.0 in draws 12, 313, 349, 351, 381, 554, 578, 654, 731, 796, 862, 876 and 914, counted from 1,000,000. The last now delivers 91%, for 0.3.0's 97%. The others were not compared again.

**Tests.** `KnownSeed.OddNetworks`, `OddNetworks.GiveNoWrongReports`, `OddNetworks.AFaultThatBeginsAmongFewStationsSpoilsNoReports`, `OddNetworks.ASiteThatCreepsUnderModeAcTrafficSpoilsNoReports`, `OddNetworks.AFarAircraftIsNotReportedBehindItsTurn`, `KnownSeed.AnOrdinaryDayStartsQuickly`.
