# Aircraft with no altitude lost reports below hill stations

**Found by** an independent tester (a model). 0.3.0 reported them, since it did not look for rivals.

**How it showed.** Mode A/C aircraft with no encoder that taxied under a coast's hills lost 30% of their reports on average, and one lost 96%. 0.3.0 lost 2%.

**Cause.** The timing fits the aircraft's image in the plane of the stations too, so its ellipse holds both places. Each reply is heard by other stations, whose plane has another tilt,
and `RootWatch` kept the farthest image that any had shown. A track that follows the images lies amid them, often under half as far aside.

**Fix.** An image above or below, and under 1 km aside, counts at its running mean. A rival to one side, as across a line of stations, still counts at its farthest. Mode S shares the code.

| network, 30 skies of mixed traffic each, three in four with no altitude | Mode A/C delivered | Mode S delivered | reports over 150 m off |
|---|---|---|---|
| a coast with hills | 84 to 94% | 91 to 99% | none |
| a nearly straight coast | 61 to 76% | 79 to 87% | 1 to 2 of 21,620 |
| mountains that rise 5 to 20% | 47 to 57% | 62 to 71% | 11 to 13 of 17,676 |
| a ring | 95 to 97% | 98 to 99% | 3, as before |

The tester's kind of sky, on nine seeds, went from 66 to 98%, and from 58 to 95% on a plateau. Over 97% of those reports are within the longer axis of their ellipse.

**Test.** `ModeAc.OneWithNoAltitudeUnderAHillsideIsReportedWhileItsImageIsNearlyAboveIt`.

**Cost.** The table's last column. None was over 1 km off.

**Still open.** Where the mean image is itself over about 90 m aside, there is no report (`KnownBug.AnAircraftWithNoAltitudeUnderASteepHillsideIsNotReported`).
Leaving the image out of the ellipse delivered 99%, but 33 to 41% of the taxiing aircraft's reports were then outside it, because their tracks followed the image.
Adding up many fixes' slight preferences might choose the side. That was not tried: a station's lasting error would add up in the same way.
