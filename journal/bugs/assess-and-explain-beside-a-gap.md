# `wam assess` and `wam explain` failed beside a gap in the archives

**Found by** an independent tester (a model): `provider5/assess_refuses_times_beside_a_gap`, and by another:
`operator5/hole_stops_assess_and_explain`.

**How it showed.** Both exited with 2 for times that the archives held.

**Cause.** They took the history for one stretch, so their margins reached into the gap.

**Fix.** Both keep to the stretch that holds the time.

**Still open.** `wam assess` does not add up several stretches. It refuses such a period, and gives their times.

**Test.** `Recorded.EitherSideOfAGapIsExplained`, `Recorded.EitherSideOfAGapIsAssessedAsItsArchiveAloneIs`.

**Cost.** None.
