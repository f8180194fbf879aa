# A Mode A/C climb was carried through a gap

**Found by** an independent tester (a model): `mode_ac_climb_is_carried_through_a_gap`. The script was not kept, so the case was built again from its description.

**How it showed.** After a gap of 8 s, in which the aircraft levelled off, a report was 230 m off.

**Cause.** The filter of timed heights was so sure of the climb that a coarse fix hardly moved it. And while only the squawk was heard, an altitude gave the height for 6.5 s, which a steep new climb outruns.

**Fix.** After a gap, a coarse fix meets a filter that allows for the climb having ended. A Mode C reply gives the height for 3 s.

**What failed.** Testing the old altitude by the timing removed 2 wrong reports of 13.

**What remains.** If Mode C alone is lost just as a climb of 6,000 ft a minute begins, the pressure altitude can be 400 ft behind for a report.

**Tests.** `UnseenClimb.DoesNotOutrun…`. `IsNotCarriedThroughAGap…` passes without the fix too, so that half rests on 600 random flights, of which two had a wrong height before and none after.
