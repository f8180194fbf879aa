# Honest ADS-B was called false after a turn

**Found by** an independent tester (a model): `fz.py`, seeds 66 and 354 of some 300 skies with no fault.

**How it showed.** One report, itself within 15 m, said that its aircraft's ADS-B was 356 m off.

**Cause.** The aircraft turned while its fixes were in doubt. Such fixes hardly steer a track, so it ran on for 2 s and ended over 300 m off while stating 50.
No report was made from it, but the claims were compared with it, and the verdict outlived the track's recovery.

**Fix.** A claim that the timing of its own reply finds sound is not held against the aircraft.

**Cost.** A false claim near the limit can take one comparison more.

**Test.** `ModeSGnss.ATrackThatMissesATurnDoesNotMakeHonestAdsbFalse`.

**No bug.** The same tester saw `adsb_disagrees` under inertial drift. In those skies about half of the aircraft or more were off from the start, and still stated an integrity.
ADS-B had therefore never borne the stations out, and [the manual](../../docs/interference.md#whose-position-is-wrong) gives that verdict. A set that gives up its integrity is `lost`, and contradicts nothing.
