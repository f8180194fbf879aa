# After an upgrade, the first bundles were never marked as having seen history

**Found by** an independent tester (a model).

**How it showed.** If 0.3.0's `wam status` had ever been run, nodes that started empty from `strait/bundles` counted `seq` from 1 again.

**Cause.** The bundles were marked only when the admin machine's own note was first written, and 0.3.0 had written that.

**Fix.** Whenever that note is written, any first bundle that lacks the mark gets it.

**Test.** `HistoryNote.FirstBundlesAreMarkedThoughHistoryWasSeenBefore`.
