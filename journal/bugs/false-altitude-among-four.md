# A false altitude moved an aircraft that four stations heard

**Found by** an independent tester (a model): `false_altitude_moves_a_four_station_aircraft`.

**Seen.** With an altitude 4,000 ft too high, 3 of 20 worlds had 92 wrong positions, by up to 339 m.

**Cause.** The gate weighed a false altitude only as a glitch, and only if the residuals were not quiet. Four stations may fit one well.

**Fix.** A Mode S fix with one measurement to spare is always weighed for a lasting false altitude, at the risk of an untested fault.

**Cost.** With true altitudes, the script's four-station aircraft get 1,189 reports for 1,362, and two of the twenty get hardly any. A trial on 100 new odd networks lost 0.06 point.
The same rule for five stations lost 0.26 point, and was left out.

[Five to seven stations](false-altitude-among-few.md) can fit a false altitude too.

**Test.** `Risk.AFalseAltitudeThatFourStationsFitMovesNoFixThatPasses`.
