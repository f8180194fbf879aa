# True altitudes were null between blank squitters, and in a dive

**Found by** an independent tester (a model): `field4/hollow_squitters_blank_altitude` and `field4/altitude_lost_in_a_dive`.

| kind | cause | fix | reports with the altitude |
|---|---|---|---|
| Blanks between altitudes | One blank withdrew the altitude. | A blank withdraws only an altitude that is over 2 s old, and altitudes are solved closely for 13 s after one. | 121 to 147 of 147 |
| A dive at 30,000 ft a minute | The filter allowed 100 m/s from the last altitude, whatever the climb. After a surprise it also widened its rate by only 8 m/s, so it never caught up with a pull. | The 100 m/s count from the expected altitude, and the rate widens with the miss. A miss that goes on growing, as up to 5 g explain, is no jump. | 103 to 116 of 117 |

**Tests.** `ModeSClaims.BlanksBetweenAltitudesWithdrawNothing` and `TheAltitudeIsKeptThroughADive`.

**Under one radar,** with 4.2 s between altitudes, 33 of 156 reports in dives of 1 and 2 g were over 300 ft off. The filter took each miss for a step, and never learned the rate.
A miss after over 3 s now sets the rate, and during a manoeuvre an altitude is brought forward for only 1 s. Two are over 300 ft off, in the seconds before anything shows the pull, and half have no altitude
(`AnAltitudeIsNotBroughtForwardThroughADiveBetweenARadarsPasses`).

**Those two,** tried with 24 starts and pulls, were five reports of two kinds. The timing's running mean lagged the dive, so a single sharp fix that is 61 m from where that mean stood now ends the altitude.
And an altitude taken as a jump was brought forward with no climb (`AnAltitudeEndsAsSoonAsTheTimingShowsADive…`). Letting vague fixes end it too, at 2.5 standard deviations, blanked true altitudes in level flight.
Where the timing is vague, a dive and level flight are two worlds, and an altitude over 3 s old has `altitude_stale` (`AnAltitudeThatAnUnseenDiveCouldHaveLeft…`). Null would blank it for 30 to 75% of each turn of a lone radar, so only [outputs with no flag](../outputs-without-flags.md) get that.

**Not taken.** Recognising the one known pattern of a hollow squitter would have left every other blank as it was.
