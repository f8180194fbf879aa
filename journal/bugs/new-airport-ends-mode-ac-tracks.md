# Adding an airport ended the Mode A/C tracks around it (open in part)

**Found by** an independent tester (a model): `sky5/adding_an_airport_ends_mode_ac_tracks`.

**How it showed.** 3 of 8 aircraft got new track numbers, after gaps of up to 8.9 s. They kept their ids.

**Cause.** The airport becomes the centre of a new tile, which starts with no tracks. The old tile drops those that are now outside its area, and the publisher took that for the end of their targets.

**Fix.** If an edit has given a target's last place to another tile, the end of its track does not end it. It waits to be found again, as after a tile's reset.

**Test.** `NewAirport.TheModeAcTracksAroundItKeepTheirNumbers`.

**What remains.** The new tile still needs two or three passes to find each aircraft, so the gap is as it was: 5.6 s in `KnownBug.AddingAnAirportLeavesAGap…`. A target that it never finds ends after 60 s.
