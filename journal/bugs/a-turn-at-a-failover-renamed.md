# An aircraft that turned at a failover was renamed

**Found by** an independent tester (a model): `feed5/turning_aircraft_renamed_at_failover`.

**Cause.** Two centres' Mode A/C targets were parted on one comparison with the dead centre's report of seconds before.

**Fix.** Reports that are over 0.5 s apart part them only if no error could make them one aircraft.

**Test.** `JoinedTracks.AnAircraftThatTurnsHardAsACentreDiesKeepsItsName`.
