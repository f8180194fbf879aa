# The height of a mirror image was stated under a ridge (partly open)

**Found by** an independent tester (a model): `mirror_height_is_published`.

**How it showed.** An aircraft with no altitude, near the ground under stations at 450 to 1,300 m, was given a height 1.3 to 3 km too high, within 130 m, in up to 44 reports running.
[Reporting such aircraft more often](silent-under-a-hillside.md) doubled it.

**Cause.** A height was withheld only up to the ground's image in a level plane through the highest station, and a tilted plane puts that image higher. Mode S also took each fix's height without its error.

**Fix.** One rule serves both kinds of track. A height from timing alone is not used while the track is in doubt between two places over 150 m apart in height, or within twice its error of that image.

| 300 new skies of the tester's | Mode S reports | with a wrong height | Mode A/C reports | with a wrong height |
|---|---|---|---|---|
| before both changes | 92,327 | 127 | 31,120 | 15 |
| after | 109,347 | 31 | 35,616 | 0 |

**Test.** `MirrorHeight.IsNotStatedWhileTheTrackMayBeOnEitherSideOfATiltedPlane`.

**Cost.** In the second generator's `no_altitudes`, 53.9% of reports have a height, where 55.7% had.

**Tried.** Applying it while an aircraft's altitude is in doubt too. The timing could then no longer expose a false altitude, and two tests failed.

**Still open.** Eight of 1,398 skies under a ridge have 1 to 11 such Mode S reports (`KnownBug.AModeSAircraftWithNoAltitudeCanGetTheHeightOfItsMirrorImage`). Why those pass the rule was not traced.
