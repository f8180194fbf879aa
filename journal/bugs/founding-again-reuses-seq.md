# Partly open: a new founding from the first bundles used `seq` again

**Found by** an independent tester (a model): `founding_again_reuses_seq`.

**How it showed.** All nodes were started on empty folders, with the bundles that `wam init` made. `seq` began at 1, and `--from-seq` gave other reports under used numbers.

**Cause.** The leap needs the note `history-seen` in the bundle, which only later bundles got.

**Fix.** A node writes that note once it serves, and its systemd unit lets it. `wam status` writes it into the bundles that `wam init` made.
A bundle from `wam issue` [mostly has it](a-first-start-from-an-issued-bundle.md), since the admin folder may be a backup that saw no history (`founding_from_issued_bundles`).
One founder with the note is enough; at first only the proposer's counted (`PutBack.OneBundleThatHasSeenHistoryIsEnoughForABreak`).
It counts even if a node that kept running has since sent its own settings (`PutBack.TheFirstSettingsOfAnotherNodeHideNoBreak`; an independent tester (a model)).

**Not mendable** for an unused copy of a first bundle: empty disks and an unchanged bundle are, byte for byte, the first start, and the time since `wam init` says nothing.
Leaping at every founding would close it, and no cluster would count from 1.

**Test.** `Refounding.FromTheFirstBundleIsKnownAsABreak`; `KnownBugOfRefounding.AReadOnlyFirstBundleCountsSeqFromOneAgain`.

**Cost.** Under systemd a node may write to its own bundle.
