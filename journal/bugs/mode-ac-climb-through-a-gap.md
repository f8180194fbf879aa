# A Mode A/C climb was carried through a gap

**Found by** an independent tester (a model): `mode_ac_climb_is_carried_through_a_gap`. The script was not kept, so the case was built again from its description.

**How it showed.** After a gap of 8 s, in which the aircraft levelled off, a report was 230 m off.

**Cause.** The filter of timed heights was so sure of the climb that a coarse fix hardly moved it. And while only the squawk was heard, an altitude gave the height for 6.5 s, which a steep new climb outruns.

**Fix.** After a gap, a coarse fix meets a filter that allows for the climb having ended. A Mode C reply gives the height for 3 s.

**What failed.** Testing the old altitude by the timing removed 2 wrong reports of 13.

**The pressure altitude** could still be 550 ft behind, if Mode C alone was lost as the climb began. Its bounds now allow for a pull of 2 g, so it is null after 3 s (`UnseenClimb.DoesNotOutrunAnOldAltitude`).
That takes the altitude from 0.8 point of Mode A/C reports in `corridor-half`, and 0.4 on an ordinary day.
