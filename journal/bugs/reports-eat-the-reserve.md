# Reports used up the reserve, and stopped the ticks

**Found by** an independent tester (a model): `reports_eat_the_reserve`. It came with [keeping reports on full disks](reports-dropped-on-full-disks.md).

**How it showed.** With every voter full and other nodes storing, no byte was left for cuts. Ticks stopped, and so did the cure, `wam set --retention`.

**Cause.** Reports could use the reserve, with no floor.

**Fix.** They leave half of it.

**Test.** `Recording.ReportsLeaveHalfOfTheReserveToCuts`.

**Cost.** With every voter full, publishing stops after half the time: a few hours at the peak.
