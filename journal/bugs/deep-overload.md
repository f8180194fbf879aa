# Open: a fivefold overload gives late reports and silence (N19, N33)

**Found by.** The test `Overload/SlowProcessors`.

**How it showed.** In the simulation, 1.9 s of silence and a report 1.7 s old as the overload begins.

**Cause.** Ticks that were cut before an overload shows must still be computed whole.

**State.** Open; the onset has not been worked on again. The looser twin of the test is gone, and the shedder's model has its
limit of 700 ms and no shed tick again.

**Tests.** `KnownBug.AFivefoldOverloadGivesSilenceOrLateReportsAsItBegins`, `KnownBug.ALastingFivefoldOverloadShedsWholeTicks`.
