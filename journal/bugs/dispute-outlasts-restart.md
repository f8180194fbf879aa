# After all agents restarted, reports stopped for minutes

**Found by** an independent tester (a model): `restart_of_all_silences`.

**How it showed.** On a quiet network, 8 to 24% of restarts gave silence for 136 s, or for good with only Mode A/C traffic.

**Cause.** Beacons disagree for a moment while clocks restart. That failed every area, and only Mode S replies could clear it.

**Fix.** An area that has failed for that alone is cleared once live beacons have agreed for 2 s.

**Test.** `UtcTie.BeaconsThatDisagreeWhileClocksRestartNeedNoAircraftToClearThem`.

**Cost.** None on the scripts for misplaced beacons. Such a restart can still cost 16 to 26 s of silence.
