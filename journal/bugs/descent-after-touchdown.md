# A descent went on into the runway

**Found by** an independent tester (a model): `field/descent_after_touchdown`.

**How it showed.** For 24 s after landing, the altitude fell by up to 150 ft and the height by 90 m.

**Cause.** Surface frames hold no altitude, so the last rate was carried on.

**Fix.** The descent ends when the aircraft begins to say that it is on the ground. No vertical rate is stated from a timing that has stopped giving
heights.

**Test.** `ModeSClaims.ADescentEndsAtTouchdown`.

**Cost.** None that was measured.
