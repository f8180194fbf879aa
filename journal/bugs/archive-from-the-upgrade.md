# An archive timer that began at an upgrade failed for good once that time expired

**Found by** an independent tester (a model): `archive_from_upgrade_expires`.

**How it showed.** With `--from` inside the upgrade's stop, every run exited with 2 after the retention had passed, and the backup stopped growing.

**Cause.** The archive has no tick before that time, so the run took it for a wish to extend the archive backwards, into ticks that had expired.

**Fix.** If nothing before the archive's start is left, the run says so and goes on from its end.

**Test.** `Archives.ATimerGoesOnThoughItsExpiredStartIsBeforeTheArchive`.

**Cost.** None.
