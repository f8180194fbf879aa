# A minute away spoiled a joined feed's track numbers

**Found by** an independent tester (a model): `stress5/asterix_lacks_aircraft_after_a_minute_away` and `joined_feed_stalls_after_a_minute_away`. Of 3,013 aircraft, 1,938 got a number that no ASTERIX source carried. With 10,000, reports were up to 17 s old.

**Cause.** The feed took its own absence for the aircraft's. It ended every track at its start, and rested the numbers from then. Each search for another tried all of them in two trees.

**Fix.** After an absence each aircraft has 12 s to be reported again, and keeps its name and number. If an ASTERIX source has no free number, one that has not been shown for 62 s is given. The search reads an array of bytes.

**Tests.** `JoinedTracks.KeepTheirNamesAndNumbersThroughMinutesAway`, `JoinedTracks.ThePeakFitsOneAsterixSourceAfterMinutesAway`, `TrackTable.ANumberThatWasPassedOnIsKeptThoughNoEndCame`.
