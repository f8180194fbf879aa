# An aircraft on a beacon's address took sound stations out of use

**Found by** independent testers (models): `engine/aircraft_on_a_beacons_address` and `field/aircraft_with_a_beacons_address`.

**How it showed.** Four to eight of eight stations were `clock_unstable`, and as few as 5 of 345 reports came.

**Cause.** Its replies passed for a second clock at every hearer.

**Fix.** A cell sets aside replies on which no majority agrees, while the beacon's go on agreeing. It changes senders if the other beacons contradict
it.

**Test.** `SecondSender.ThatAppearsIsNotHeldAgainstTheStations` and `ThatWasTakenForTheBeaconIsGivenUpForIt`. For a lone beacon, see [the second sender that was heard first](second-sender-heard-first.md).

**Cost.** None that was measured.
