# A first start from an issued bundle is taken for a break (open)

**Found by** an independent tester (a model).

**How it showed.** A new cluster was started from bundles of `wam issue node`. `seq` began at 16 digits, and status warned that history began again. No report is lost or numbered twice.

**Cause.** `wam issue node` marks every bundle as having seen history, since the admin folder may be a backup from before the first start.

**Not fixed.** That folder is the same in both cases. Without the mark, `seq` would be used again after a real loss, which is worse.

**Test.** `KnownBugOfRefounding.AFirstStartFromAnIssuedBundleIsTakenForABreak`.
