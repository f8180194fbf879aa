# Mode A/C replies that stood in for Mode S coasted the height, and froze the velocity

**Found by** an independent tester (a model): `stand_in_freezes`.

**How it showed.** Three of eight stations heard an airliner's Mode S, and all heard its Mode A/C. It levelled off and turned. Heights were up to 432 m off while stating 93 m, and headings up to 180°.
The wrong height then spoilt the fixes, so it had 5 to 10 reports in 70 s.

**Cause.** A report from a lone plot copied the velocity of the report before, brought its height forward by that, and then became the report before.

**Fix.** Only a track's report is built upon. The height follows the altitudes that the aircraft has sent since, with an error that grows with the climb and the time. The velocity is the sighting's, and null after 3 s.
The verdict on ADS-B lapses with the other flags.

**What failed.** That followed a stuck encoder, 405 m off, as another tester showed (`stand_in_follows_a_stuck_encoder`). After 3 s the height is now null unless the plot's timing bears it out.

One report in its five worlds is still 162 m off.

**Tests.** `Hover.RepliesInARowFollowItsSightingsAndNotEachOther` and `Hover.AHeightThatFollowsAStuckEncoder…`. Its fixture's sightings now climb as its reports do.

**Cost.** Those null heights. Before that rule, in the script's 12 worlds no height is over 26 m off and no heading over 14°, and the aircraft has 14 to 44 reports.
