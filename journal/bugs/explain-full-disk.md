# Explain blamed the transponder for a time of full disks

**Found by** an independent tester (a model): `operator/explain_full_disk`.

**How it showed.** `no station heard the aircraft`, while the cluster was not serving.

**Cause.** Only a gap between ticks counted, and with full disks ticks go on, empty.

**Fix.** A run of empty ticks counts if one of them names the fault that nothing can be saved.

**Test.** `Search.TicksInWhichNothingCouldBeSavedAreNoService`.

**Cost.** None.

**Rejected.** Counting only the ticks that name the fault: that gave 2 s of an outage of 55.
