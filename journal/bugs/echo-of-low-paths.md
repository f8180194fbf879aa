# An echo of low paths moves low aircraft that four stations hear (open)

**Found by** an independent tester (a model): `low_paths_by_a_reflection`, and `strait` with `--fault=low`.

**Seen.** One station hears all that is under about 3° by a reflection, beacons included. Low aircraft that only it and three others heard had up to 64 wrong reports in a row, 233 to 441 m off. One report was 1.6 km off.

**Cause.** The fit's reflectors go by bearing alone. Traces show it finding the right size, from the high aircraft, and adopting it as an echo on the beacon's path, a delay, or an early echo from nearly every bearing.
That correction is wrong for low aircraft, and four stations hardly show it.

**No fix was tried.** It needs a fault that goes by elevation, as a rival of those three.

**Test.** `KnownBug.AnEchoOfLowPathsMovesLowAircraftThatFourStationsHear`.
