# A first start from an issued bundle was taken for a break

**Found by** an independent tester (a model).

**How it showed.** A new cluster was started from bundles of `wam issue node`. `seq` began at 16 digits, and status warned that history began again. No report was lost or numbered twice.

**Cause.** `wam issue node` marked every bundle as having seen history, since the admin folder may be a backup from before the first start.

**Fix.** `wam init` notes when the file system made the authority's folder, which no copy shares. That very folder leaves the mark out while it has seen no history, and has issued keys only to nodes.

**Test.** `Refounding.AFirstStartFromAnIssuedBundleIsNoBreak`.

**Cost.** Such a bundle is as blind as [those of `wam init`](founding-again-reuses-seq.md). `seq` is used again if a cluster ran on the first keys alone, with no `wam status` or change from that folder, and then lost every disk.

**Limit.** A first start still leaps if the node's bundle was issued from a copy of the folder, or after a station's or consumer's. The folder is then the same as after a real loss, and the leap is the safe answer.
