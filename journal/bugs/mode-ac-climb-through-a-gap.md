# A Mode A/C climb is carried through a gap (open)

**Found by** an independent tester (a model): `mode_ac_climb_is_carried_through_a_gap`.

**How it showed.** After a gap of 8 s, in which the aircraft levelled off, a report was 230 m off.

No fix was tried, and it has no test yet.
