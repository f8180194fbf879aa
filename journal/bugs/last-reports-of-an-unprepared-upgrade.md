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

**Cost.** One voter's restart. `seq` has leapt by then.

**Rejected.** Refusing to start until the folder is prepared. It takes the same step by the operator, and darkens the displays until then. It would also shut out an old
disk that returns to an upgraded cluster. Syncing each tick before it is sent cannot be added to 0.3.0.

**Tests.** `UnpreparedUpgrade.IsAProblemUntilAVoterIsGivenTheLastReports`, `PrepareUpgrade.StoresThemAfterAStartThatWasNotPrepared`.
`KnownBug.AnUnpreparedUpgradeAfterACrashLeavesTheLastReportsUnstored` expects the gap that stands until the operator's step.
