# A first start from an issued bundle is taken for a break (open)

**Found by** an independent tester (a model).

**How it showed.** A new cluster was started from bundles of `wam issue node`. `seq` began at 16 digits, and status warned that history began again. No report is lost or numbered twice.

**Cause.** `wam issue node` marks every bundle as having seen history, since the admin folder may be a backup from before the first start.

**Not fixed.** That folder is the same in both cases. Without the mark, `seq` would be used again after a real loss, which is worse.

**What failed.** The folder that `wam init` made left the mark out while it had seen no history and had issued keys only to nodes. But a cluster can run
on its first keys without that folder's knowledge, and such a bundle then used `seq` again. That was undone.

**Test.** `KnownBugOfRefounding.AFirstStartFromAnIssuedBundleIsTakenForABreak`.
