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
