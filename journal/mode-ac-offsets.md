# Correcting Mode A/C stamp offsets

**Problem.** A receiver may stamp Mode A/C at another point than Mode S, which alone calibration heard. Tiles doubted such stations, and nothing corrected them.
With half of 20 stations 250 or 400 ns late, under 50 aircraft, Mode A/C delivery fell from 99.9% to 39 and 46%, and at 250 ns the p95 was 68 m.

**Where.** A tile already measures each offset. But lanes group the receptions, and a station that is off never joins a group. The only stage that lanes hear from is the calibrator, and to feed tiles' results back to it would tie every node's tick to every tile's.
So the calibrator gets a sample of its own: the Mode C replies of one level in four, which changes every 4.3 s. A large network takes down to one in 128.

**How.** `calibration/mode_ac_offsets.h`. At each station, take the time from a Mode S reply to a Mode C reply with its altitude, within 120 ms. Place, survey, echoes and clock offset all cancel, and only the flight meanwhile is left, which averages out.
A pair of stations keeps the difference by a running majority, and three aircraft must agree, so that no wingman or neighbour at that level makes one. Least squares joins the pairs only if one of them tells of an offset, so a sound network keeps its reports' bytes.

Mode A/C delivered in 150 s from a cold start, with the p95 and the reports over 150 m off:

| stations that are late | 0.6.0's rules | first form | more votes | final |
|---|---|---|---|---|
| none | 99.9%, 6 m | the same | the same | the same |
| 15%, by 400 ns | 98.3%, 7 m | 99.4%, 10 m | 99.5%, 6 m | 99.7%, 6 m |
| 30%, by 20.3 µs | 99.4%, 7 m | 99.8%, 15 m | 99.9%, 6 m | 99.9%, 6 m |
| half, by 250 ns | 38.8%, 68 m | 85.5%, 52 m | 96.2%, 15 m | 94.3%, 10 m |
| half, by 400 ns | 46.4%, 17 m | 85.6%, 22 m | 94.4%, 8 m, 1 wrong | 94.3%, 7 m |
| half, by 1,450 ns | 95.6%, 6 m | 96.9%, 20 m | 96.6%, 8 m, 2 wrong | 97.0%, 7 m |

- **First form:** one level in eight, and pairs of neighbouring ids. Replies that different stations heard seldom met in a pair, so it took 100 s, and four votes put errors of 50 to 90 ns in force.
- **More votes:** one level in four, each station paired with the reply's three lowest ids, and no pair used until it is known to 20 ns.
- **Final:** the wrong reports came while some stations of a make were corrected and others not yet, and tiles still held them to be alike. A tile now forgets a station whose correction changes. And two makes of equal size were corrected by turns, so the uncorrected side now changes only for two stations in three.

**Another aircraft at that level.** The vote of three aircraft was thought to be enough. But six that each had a neighbour 3 km to the east, and sent no Mode C themselves, put corrections of up to 14 µs in force as they crossed one place.
So a reply now counts only if three of its stations, 2 km apart, are shifted alike (`ModeAcOffsets.OtherAircraftAtTheSameLevelsGiveNone`). A network in which no three stations stamp alike gets no correction.

**Aircraft in circuits.** That was not enough either. Draw 3084000133 has 30 low aircraft, an airfield and a town, and sound stamps. Corrections of up to 975 ns came into force.
Mode A/C delivery was 46%, for 88% with no corrections, and a hovering aircraft had a second target 160 m away. Half of the votes were of a neighbour's replies.
Three sensors in one direction are shifted alike by any neighbour, and aircraft that follow each other round a circuit are displaced alike, so three of them agreed.

| rule | largest false correction |
|---|---|
| As it was | 975 ns |
| The three stations must stand 10 km apart, and be half of those that do | 597 ns |
| One aircraft's votes in a row count once | 975 ns |
| A vote for no offset clears the pair | 255 ns |
| **A reply that is not shifted alike, and fits a place as it was stamped, is another aircraft's** | 80 ns |

Two other draws of 30 low skies had false corrections of 63 and 75 ns, and now have none. The rule loses the votes in which a place takes a true offset up: 16 draws with a second make deliver 81.3%, for 81.5%.
**Wrong guess:** that narrow plots of the town's late receivers spoilt the tracks. Leaving out plots four times coarser than a track's recent ones gained 0.3 point on 35 draws, and was not kept.

**Cost.** Side by side on one core, in milliseconds for each second, with the same bytes out. The calibrator goes from 9.6 to 10.8 at `peak`, and from 45 to 55 at `nation`, which is half a per cent of that engine. Its sample grows by 8% and by up to a half, and its state by 1 to 3%.
At first `nation` cost 23 more, in sorting the levels ten times a second. They are now kept by station. If the calibrator becomes the limit, the sample could stop wherever all pairs are known and sound, but routing would have to know that.

**The rules that doubt offsets stay.** The plan was to delete them, and to withhold until a Mode S aircraft had flown by. But a sky with only Mode A/C aircraft would then get no report at all, and the first minute of any sky none.
For the same reason `KnownBug.TwoOfFiveStationsThatMisstampModeAc…` stays: it has no Mode S aircraft.
