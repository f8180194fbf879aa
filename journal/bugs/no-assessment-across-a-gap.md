# `wam assess` refused a period that spans a gap in the archives

**Found by** an independent tester (a model): `hole_stops_assess_and_explain`.

**Cause.** An assessment follows aircraft through one unbroken stretch.

**Fix.** Each stretch is assessed, and the counts are added. A gap is `unrecorded`, and dark, so no measure of updates passes unless it would with the gap missed.

**Test.** `Recorded.APeriodThatSpansAGapIsTheSumOfItsSides…`.
