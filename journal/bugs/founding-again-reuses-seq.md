# Partly open: a new founding from the first bundles used `seq` again

**Found by** an independent tester (a model): `founding_again_reuses_seq`.

**How it showed.** All nodes were started on empty folders, with the bundles that `wam init` made. `seq` began at 1, and `--from-seq` gave other reports under used numbers.

**Cause.** The leap needs the note `history-seen` in the bundle, which only later bundles got.

**Fix.** A node writes that note once it serves. **Still open** where it cannot write to its bundle, as with the packages: empty disks and an unchanged bundle look just like the first start. Leaping at every founding would close it, and would end the promise that a new cluster counts from 1.

**Test.** `Refounding.FromTheFirstBundleIsKnownAsABreak`; `KnownBugOfRefounding.AReadOnlyFirstBundleCountsSeqFromOneAgain`.

**Cost.** None.
