# A jammed receiver's height erased the flight level

**Found by** an independent tester (a model): `field5/jammed_gnss_erases_flight_level`.

**How it showed.** None of 120 reports had the pressure altitude, which was right in every frame.

**Cause.** ADS-B's geometric height vetoed it, though the positions stated no integrity.

**Fix.** There is no veto while the last position is of type 0 or 18. The vertical accuracy in status messages is not
read.

**Test.** `ModeSGnss.OnlyAGeometricHeightWithIntegrityVetoesTheFlightLevel`.

**Cost.** Only the timing catches a false altitude of such an aircraft. Checkpoints have one more flag for each.
