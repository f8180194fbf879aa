# A spoofer degraded a network that was well tested

**Found by** an independent tester (a model): `spoofer_degrades_a_tested_network`. The fix for [our own error](own-error-called-spoofing.md) had caused it.

**How it showed.** With three stacks of aircraft in a row, 28 km from end to end, spoofing of all ADS-B gave `adsb_disagrees` for most of 90 s.

**Cause.** The 20 km were measured from the first place of each 5 s, which could be the middle one. Trust that was withdrawn once could not return while ADS-B was false.

**Fix.** Any two places count. Trust that was lost only for want of tests returns with them.

**Test.** `Interfering.TestsInTwoPlacesCountInAnyOrderAndGiveTrustBack`.

**Cost.** A short list of places for each station that is not yet tested.
