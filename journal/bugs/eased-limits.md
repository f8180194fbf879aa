# Eased limits and dropped seeds hid misses (open)

**Found by** a reading of the tests' history. Each was run again as it had been.

These pass, and are restored: 90 m and 29 reports in a dive, 150 m for a transmitter on the ground, half of the fixes after an aircraft's echoes, 95% of draw 9310678, and draws 900010064 and 900012161.

These fail. Their causes are not traced.

| test | wants | gives |
|---|---|---|
| `KnownBug.AnAltitudeLagsAZoomAtFourG` | 90 m | 105 m |
| `KnownBug.ABiasStaysWhenNoTrafficUpholdsIt` | 35 ns | 70 ns |
| `KnownBug.EllipsesAreTooSmallOffOneCoast`, draw 2000035 | 93% | 88.2% |
| `KnownBug.ALoneBeaconThatCreepsSilencesItsAircraftTooSoon` | 40% | 35.6% |
| `KnownBug.AFaultyStationOnACoastCostsAFifthOfTheReports`, draw 1000914 | 97% | 79.2% |
| Draw 9202511, now among [the silent ones](silent-odd-networks.md) | half | 0.13% |

`StoredReports.AreKeptWhileOnlyOneOtherDiskHasThem` keeps its span of four ticks: its wait never sees the single tick that it once named.

## A second reading

| test | was | now |
|---|---|---|
| `Voters.restart-without-sockets` | Nothing in CI limited its silence, as the simulation had no sockets. | The simulation has the case and its limit, and shows [a silence of 2.2 s](emptied-tmp-costs-a-vote.md). |
| `FailedJob.ThatKeepsFailingInSuchATick…` | It waited 30 s, for 15. Its `KnownBug` compared numbers, and no longer reports. | Both are restored. |
| `PlantedBug.*` | All had 800 seeds, for 200, and the symptom could come from any seed that a thread had reached. | Only the lowest failing seed counts. One bug keeps 800, since it takes 161 to show. |
| Two of `AltitudeBounds` | They had lost their slow radar, as a level is no longer carried for 5 s. | They have both radars, and a new test holds the carry at 3 s. |
| `TwoCentres.AreNeverWorse…` | It allows "unfit" while right reports are withheld in doubt, which none of its seeds used. | That is sound, and seed 306680 uses it. None of 400 new seeds does. |
| `Lookalikes.FewIdsHop…` | Its floor of 30% among newcomers was set after the result. | It stays, as a guard and no promise: 400 skies give 36%. |

`Dissent.*` and the newer tests of `GapSpan` had not been seen to fail. Each does with its rule taken out.
