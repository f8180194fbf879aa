# A Mode A/C aircraft with no altitude got its mirror image's height

**Found by** an independent tester (a model): `mode_a_mirror_height`. 0.3.0 has it too.

**How it showed.** At an airport under a station on a hill, 73% of the heights of aircraft with no encoder were 660 m too high, with a bound of 60 m. In another run a climbing aircraft's
track sank to 400 m under the sea, and was reported twice 1.3 km from any aircraft.

**Cause.** A track solves each reply at its own height, so the solver never looked for the mirror image, and the fixes confirmed the side on which the track began.

**Fix.** A height from timing alone is stated only if its image in the highest station that has lately heard the aircraft is under the sea, as for Mode S.
A track that is surely under the sea, and states no altitude, is withheld.

**Test.** `ModeAc.OneWithNoAltitudeUnderAHillDoesNotGetTheHeightOfItsMirrorImage`. For the second rule, `ModeAc.OneWithNoAltitudeIsNotReportedUnderTheSea`.

**Cost.** A low aircraft with no altitude has a null height. One with no encoder over the Dead Sea gets no report.
