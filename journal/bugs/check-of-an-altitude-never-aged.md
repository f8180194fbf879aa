# The timing's check of a Mode S altitude never aged

**Found by** an independent tester (a model): `stand_in_follows_a_stuck_encoder`, in its worlds en route.

**How it showed.** Each station heard 15% of an airliner's Mode S, and its encoder stuck in a descent or leapt. In 24 worlds 53 heights were over 150 m off, up to 601 m, while stating about 50 m.

**Cause.** A height counted as checked for as long as the altimeter's learned offset held, which is many minutes. Fixes from four stations said little of the height, and the one that said most was set aside as a first outlier.

**Fix.** `AltitudeCheck` also keeps how far the aircraft may have left its altitude unseen. That grows as a climb of 3,000 ft a minute does, and by each leap of the altitude. Only timing that is taken shrinks it.
Beyond 150 m the height is unchecked, and so null unless ADS-B bears it out. One of the 53 remains, 163 m off while stating 74 m.

**Test.** `ModeSHeights.AHeightIsUncheckedOnceTheTimingHasSaidNothingForAWhile`.

**Cost.** A sixth of the heights in those worlds, the wrong ones included. On `ordinary-day` 16 of 58,928, and none at the peak.
