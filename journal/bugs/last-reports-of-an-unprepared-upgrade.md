# An unprepared upgrade after a crash stored the last reports nowhere

**Found by.** The simulation's check of stored reports, in seeds with `upgrade-all-at-once`.

**How it showed.** All voters crashed, and started with a new engine without `wam prepare-upgrade`. Up to 0.5 s of published reports,
or 4 s after a loss of power, were on no disk. Status said `healthy`, and `wam prepare-upgrade` refused the folders from then on.

**Cause.** Reports are sent before they are written, and only the old engine can compute them again. Repair excused the gap.

**Fix.** The receptions and the old engine's checkpoint are kept, so `wam prepare-upgrade` now stores those reports after the start too, in one
stopped voter's folder, and repair spreads them. Until then status has a problem that names the step, and exits with 1.
With real nodes of 0.3.0 that were all killed, 3 of 824 reports were missing before the step, and none on any voter after it.

An independent tester (a model) found that the first version stored ticks as empty if it was given a copy that ended early. The old program now gets
only folders that together reach the switch (`PrepareUpgrade.DoesNotRelyOnACopyThatEndsBeforeTheSwitch`).

A voter now also takes the step by itself, before it opens a folder of an earlier engine, if the old program is in `programs` beside it, where the guide has it kept.

**Cost.** The old program's replay, of up to 16 s of traffic, at a voter's first start. The step by hand costs one voter's restart, and `seq` has leapt by then.

**What remains** is a node that has no old program, or lacks a block of those ticks. Two worlds give it the same disks: in one the old voters sent the ticks after their last stored one and then crashed, and in the other they crashed first.
The new engine cannot compute what the old one would have sent, so it leaps, and status names the step. That works for as long as the receptions are kept. Holding them for longer would let a forgotten warning fill the disks.

**Rejected.** Refusing to start until the folder is prepared. It takes the same step by the operator, and darkens the displays until then. It would also shut out an old
disk that returns to an upgraded cluster. Syncing each tick before it is sent cannot be added to 0.3.0.

**Tests.** `UnpreparedUpgrade.IsAProblemUntilAVoterIsGivenTheLastReports`, `PrepareUpgrade.StoresThemAfterAStartThatWasNotPrepared`, `PrepareUpgrade.ANodeDoesItByItselfWithTheProgramThatWasKept`.
`KnownBug.AnUnpreparedUpgradeAfterACrashLeavesTheLastReportsUnstored` expects the gap that stands with no old program.
