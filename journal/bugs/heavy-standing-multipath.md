# Partly open: heavy standing multipath gave small ellipses, and named sound stations

**Found by** campaigns with reflectors of up to 400 ns at half of the stations.

**How it showed.** In the first 90 s on 20 stations, the 95% ellipse held as little as 86%, and with eight aircraft 63%. Sound stations were named `misplaced`.

**Cause.** An echo that was not yet learned was in no stated error, and a wide one fits a wrong survey.

**Fix.** A direction with few samples takes the mean square of the delays that the network has shown. A station is not moved if one reflector explains its paths as well.

**Test.** `Learning.AmidHeavyStandingMultipathEllipsesHoldAndNoStationIsNamed`.

**Cost.** On twelve new maps with 60 aircraft, the worst ellipse holds 94% (was 92%) and the mean 98%, and the p95 is 12.9 m (was 11.2). With eight aircraft the mean is 95% (was 89.5%), and one sound station was named (were five).
`peak` is unchanged, and `bad-weather` holds 98.0% (was 97.4%).

**What failed.** Giving that doubt to the learning too slowed it, and one map's p95 went from 17 to 41 m. A least shift in proportion to the echoes stopped few namings.

**With little traffic** few directions are sampled, and the biases take up the echoes first. So the doubt is also taken from how far the beacons' paths to one station disagree, less the worst
station (`Learning.AmidHeavyStandingMultipathAtNightEllipsesHold`). On 25 new maps with eight aircraft the worst ellipse holds 91% (was 85%), and the p95 is 12.5 m (was 12.2).
A fixed doubt for every unsampled direction gained only two points. One for each cell cost networks with a misplaced beacon 3.6 points of delivery.

**Still open** where the reflectors miss the beacons' paths: 5 of 40 maps hold under 93%, and the worst 82%. `KnownBug.HeavyStandingMultipathAtNight...`.
