# Tracks followed the wrong one of two solutions

**Found by.** An independent tester (a model): `engine/straight_coast_mirror`, `engine/four_stations_wrong_root`,
`engine/valley_without_altitude`.

**How it showed.** A track followed its image in a straight coast, 24 km off. With four stations one started on the low root and
doubted its true altitude. Below hills, aircraft with no altitude were put at their image above them, 200 m aside.

**Cause.** With a prior the other root was never tried, and a track's own height then confirmed whichever it had.

**Fix.** Each solve finds the other root in closed form, and names it as a rival if it fits. `RootWatch` keeps a track in doubt
until three fixes in a row rule it out, and widens its ellipse to hold both. A doubted altitude that fits is a rival too. A track
in doubt gets no guide from its own height.

**Tests.** `ModeSIdentity.ATrackDoesNotFollowItsImageInALineOfStations`,
`ModeSIdentity.FourStationsNeverKeepATrackOnTheWrongRoot`,
`ModeSIdentity.AnAircraftWithNoAltitudeIsNotPutAtItsImageAboveTheHills`.

**Cost.** On 60 new valleys of five to seven stations, reports over 150 m off fell from 3,819 of 13,556 to 5 of 6,694. On one new
seed each, of 40 s: `peak` still delivers 100%, `transponder-faults` fell from 99.94 to 99.90%, and `ordinary-day` from 98.82 to
98.65% (Mode A/C from 92.5 to 91.3%). `wam solve` took about a sixth more processor time at the peak, in one run on a busy
machine.

**Tried.** Taking half the distance as the error left 222 reports over 150 m in those valleys, and the full root mean square 79.
Also descending from the geometric image gained nothing. What remained came from fixes near the stations' level, where noise
merges the two roots: those had counted as proof, and now do not.
