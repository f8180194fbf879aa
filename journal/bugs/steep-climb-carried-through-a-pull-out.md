# A steep descent was carried on through a pull-out

**Found by** an independent tester (a model): `height_is_coasted_through_a_pull_out`.

**How it showed.** Fast aircraft pulled out of a descent of 60 m/s at 2 g, between the passes of one radar. Of 60, 20 had heights over 150 m off, by up to 538 m, and flight levels up to 1,646 ft off.

**Cause.** An altitude was brought forward for up to 6.5 s, however steep the climb.

**Fix.** It is brought forward by at most 75 m, which a reversed climb doubles, unless the timing follows it. Beyond that it and the height are null, and in so steep a climb every altitude is solved.

**Test.** `ModeSHeights.ASteepDescentIsNotCarriedThroughAPullOut`.

**Cost.** Under one radar alone, a climb of over 3,000 ft a minute lacks its altitude for part of each turn.

**Still open.** One report in the script's three worlds is 190 m off, and a flight level 717 ft. A manoeuvre that begins from a gentle climb between two passes is seen only by the timing (`KnownBug.AnAltitudeLagsAZoomAtFourG`).
