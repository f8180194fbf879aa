# A reflector that kept to no sector was blamed on other sites

**Found by** an independent tester (a model): `sites5/sector_echo_among_seven` and `sector_echo_under_one_beacon`.

**Seen.** One station heard part of its horizon 1.2 µs late. In the first world 117 of 4,799 reports were wrong, 40 in a row, and in the second 26 of 6,096.

**Cause.** The fit's only reflector covered two or four whole sectors, and made aircraft late. A trace of each fit showed four ways in which that was wrong.

| the truth | what the fit made of it | now |
|---|---|---|
| The reflector covered all of the station's beacons, so the aircraft outside it were early. | False altitudes, and echoes at other stations. | An echo may be early. |
| Its edge lay inside a busy sector. | A change, so it dropped its evidence, and then moved the station. | An echo of 50 m or more has its edges fitted, in steps of 2°. Where one may lie, the arrival's error is the whole echo. |
| One aircraft, high and near, seemed to lack the echo of the others on its bearing. | An echo at another station. | Any one aircraft may be an exception, at odds of 1 to 55. |
| | The map of echoes took 110 m off a sound station, which no story had adopted, and stated 15 m. | What the map takes off beyond 30 m counts as its error too. |

**Tried.** With the first two alone, 15 and 5 reports were still wrong. A limit of half the horizon on each edge's search spoilt 19 reports of draw 18200263.

**Result.** One report of 4,877 is wrong, in the fourth second, and none of 6,130.
Of 300 draws of `bench/odd_networks.py --focus echo --seed 18200001`, one misses and 15 reports are wrong, where 0.5.0 has three and 58. They deliver 92.5% for 92.7%. The fix was developed on those draws.

**Cost,** with the gate's other changes. At first [a cable's delay passed for an echo](cable-taken-for-an-echo.md). The 137 draws of `--known`, cut to 600 s, deliver 74.1% for 74.9%. None misses, and 14 reports are wrong for 11.

In draw 18200285, an echo of 62 m covers a station's beacons. It passed for a small move and another station's echo, and four reports were up to 222 m off, until [an aircraft could share a beacon's echo](echo-of-low-paths.md).

**Tests.** `Reflector.*`, `OddNetworks.AReflectorOfAnyWidthSpoilsNoReports`, `OddNetworks.AReflectorThatPassesForTwoOtherFaultsSpoilsNoReport`.
