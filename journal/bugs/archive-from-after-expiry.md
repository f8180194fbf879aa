# `wam archive --from` failed for good once that time had expired

**Found by** an independent tester (a model): `operator/archive_from_after_expiry`.

**How it showed.** Every later run exited with 2 and added nothing.

**Cause.** An expired time became tick 1, which lay before the archive.

**Fix.** The archive's own cuts say which tick that time is.

**Test.** `Archives.ATimerGoesOnAfterItsStartHasExpired`.

**Cost.** None.
