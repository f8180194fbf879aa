# Two aircraft on one address, far apart in height, took each other's codes

**Found by** an independent tester (a model): `twin_gets_the_others_squawk`.

**How it showed.** In 48 pairs that crossed 6,000 m apart, 2 reports had 7700 on the wrong aircraft, 12 the other's callsign, and 89 no squawk.

**Cause.** A reply was solved at the first track's height, and that one fix was offered to all. The wrong height moved it away from its sender, and sometimes to the first track.

**Fix.** `ModeSStack` solves it at each aircraft's own height, and compares the fits. The three counts are now 0, 0 and 3.
A candidate joins in as soon as the timing has [parted it](hard-turn-makes-a-twin.md) from a track, and tracks at other levels within 2.25 km then forget their codes.
Of 1,200 varied pairs, 121 have some wrong id, level or code, where 191 had. Of 480 new draws, 45 have, where 63 had. [The rest](newcomer-on-an-address.md) is open.

**Cost.** One more solve of a reply for each aircraft on a shared address. Such pairs have as many reports to within 0.2%.

**Test.** `ModeSIdentity.TwoFarApartInHeightKeepTheirSquawksAsTheyCross`.
