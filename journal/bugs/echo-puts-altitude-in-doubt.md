# One echo cost an aircraft below the hills its altitude, and minutes of reports

**Found by** an independent tester (a model): `low_aircraft_under_hills`. It came with [the fix for wrong roots](wrong-roots.md).

**How it showed.** With one reception in 100 an echo, 4% of low aircraft's reports had no altitude, and some had gaps of 100 s.

**Cause.** Near the level of the stations sound fixes give no height, and one with an echo gave a height 2 km too great. An outlier was judged against earlier heights, and there were none, so
it was believed. No later fix could undo it, and the doubted altitude was a standing rival.

**Fix.** An outlier is judged against the claim too, so it takes two running; meanwhile a first report has no height. A fix that allows the claim and lies far below the other place ends the doubt.

**Test.** `ModeSIdentity.AnEchoCostsAnAircraftBelowTheHillsNeitherItsAltitudeNorItsReports`.

**Cost.** On 18 new networks, reports with an altitude rose from 56,961 to 59,676, and with six echoes in 100 from 40,121 to 58,814. Among aircraft whose altitudes were 600 to 2,500 m false,
4% more reports repeated them, and as many had a wrong height (34 of 10,338).

**What failed.** Taking no height from a fix that is strained without its altitude too changed nothing: the height absorbs the echo. Either half of the fix alone left 3 to 4% without an altitude at six echoes in 100.
