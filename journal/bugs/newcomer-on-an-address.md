# An aircraft that is first heard beside another on its address is mixed with it (open)

**Found by** an independent tester (a model), in a campaign of pairs on one address that cross or overtake at least 1,000 ft apart.

**How it shows.** Until the second has a track, the first takes its replies. A few reports then have its squawk, callsign or level, and the first's id can pass to it.
Some such error is in 121 of 1,200 pairs, and an id passes in 71. In those that were read, one of the two had just been first heard, within 1.5 km of the other.

The gate is 300 m wider for each second of silence, so an aircraft that is heard only at a radar's passes is the most exposed.

Where the timing cannot tell their levels, as when they fly low, two that stay one above the other stay one target, with a null squawk.
Their altitudes alone cannot part them, since [one aircraft with two encoders](faulty-encoder-makes-a-twin.md) sends the same.

**Not tried.** A lone track could decline each reply that the timing puts at another height. That would put every aircraft's reports at risk from echoes, for the sake of a rare fault.

**Tests.** `KnownBug.ATrackCanTakeTheSquawkOfAnAircraftThatIsFirstHeardBesideItOnItsAddress` and `TwoStackedOnOneAddressAreOneTargetWhereTheTimingCannotTellTheirLevels`.
