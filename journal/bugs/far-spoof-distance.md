# A claim from over 300 km away has the wrong distance

**Found by** an independent tester (a model): `field5/far_spoof_has_wrong_distance`.

**How it showed.** ADS-B that was spoofed to an airport 450 km away was called `false`, but `adsb_distance_m` said 227
km.

**Cause.** A position is decoded alone, in the zone nearest our own position.

**Fix.** The ADS-B reporter already decodes pairs, for CAT021. Where its place lies over 300 km from ours, a false claim gets that distance. In a sender's first seconds, and for 3 s after a leap, a pair may be two senders'. If it lies that far the distance is then left out. Without that the script still had one wrong report.

**Test.** `ModeSGnss.AClaimFromAnotherZoneOfAdsbHasItsTrueDistance`, `…HasNoDistanceUntilItsPlaceIsSure`.
