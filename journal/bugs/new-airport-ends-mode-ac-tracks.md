# Adding an airport ends the Mode A/C tracks around it

**Found by** an independent tester (a model): `sky5/adding_an_airport_ends_mode_ac_tracks`.

**How it showed.** 3 of 8 aircraft got new track numbers, after gaps of up to 8.9 s. They kept their ids.

**Cause.** By a reading of the code, the airport becomes the centre of a new tile, which starts with no tracks.

**Still open.** No fix was tried. The old tile would have to go on until the new one has taken over its tracks.

**Test.** `KnownBug.AddingAnAirportEndsTheModeAcTracksAroundIt`.
