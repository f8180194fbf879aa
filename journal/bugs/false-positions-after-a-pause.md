# A cluster that woke from a pause reported aircraft kilometres off

**Found by** an independent tester (a model): `deployment/false_positions_after_a_pause`.

**How it showed.** After 150 s of pause, some reports were 1 to 10 km off, on a calibration that seemed fresh.

**Cause.** Receptions that had waited in a socket stamped their paths with the tick's time, so filters that had coasted for 150 s passed for live
ones.

**Fix.** A filter's lifetime is counted in the station's stamps too.

**Test.** `UtcTie.ReceptionsThatWaitedThroughAPauseFreshenNoClock`.

**Cost.** None that was measured.
