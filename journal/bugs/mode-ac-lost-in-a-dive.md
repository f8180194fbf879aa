# A Mode A/C aircraft was lost in a steep dive under one radar

**Found by** a variant of `field4/altitude_lost_in_a_dive`.

**How it shows.** At 1 g down to 30,000 ft a minute, with a pass every 4.2 s, reports stop as the dive begins. None is wrong. Half that dive passes, and so does a pass each second. 0.4.0 does the same.

**Cause.** Only the nearest station shows a change of height, and leaving it out was likelier than any manoeuvre that the track knew.

**Fix.** After 2 s without a reply, a track also tries a pull up or down alone. Giving the hard turn as much room in height did nothing, since its odds are spread over three dimensions.

**Test.** `AltitudeWatch.AModeAcAircraftInASteepDiveUnderOneRadarIsKept`.

**Cost.** Nine runs of five scenarios delivered within 0.3 point of before, either way.
