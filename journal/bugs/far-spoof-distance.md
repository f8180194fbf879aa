# A claim from over 300 km away has the wrong distance

**Found by** an independent tester (a model): `field5/far_spoof_has_wrong_distance`.

**How it showed.** ADS-B that was spoofed to an airport 450 km away was called `false`, but `adsb_distance_m` said 227
km.

**Cause.** A position is decoded alone, in the zone nearest our own position.

**Still open.** No fix was tried. It needs an even and an odd position to be decoded as a pair.

**Test.** `KnownBug.AClaimFromAnotherZoneOfAdsbHasTheWrongDistance`.
