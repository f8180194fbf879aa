# A restore of the last release's folders dropped the reports that had just been computed

**Found by** an independent tester (a model): `restore_across_the_upgrade_drops_reports`.

**How it showed.** 0.5.0 lost power, and 0.6.0 restored its folders. The kept program computed the last 2 to 28 reports, but they were not stored until `wam prepare-upgrade` was run again.

**Cause.** Computed ticks count only if they reach the old engine's last tick. `wam restore` adds a tick in that engine's name, after they were computed.

**Fix.** They need only reach the last tick that the old engine can have run, and the restore's tick is stored empty. No ledger follows that tick, even if it was prepared too, so `seq` always leaps.
At first that tick was known by a field that 0.5.0's own `wam restore` does not write (an independent tester's `restored_by_the_old_release_drops_reports`). It is now known by its break, and by having no proposer.

**Cost.** None. The log still says of that leap that `wam prepare-upgrade` would have prevented it.

**Still open.** Folders that were stopped cleanly may end in a few ticks that were never sent. After such a restore, status asks for `wam prepare-upgrade` for those, though no published report is lacking.

**Tests.** `RestoredUpgrade.KeepsEveryReportOfTheCopyAndLeaps`, and `KnownBug.ARestoreAcrossAnUpgradeMissesTicksThatACleanStopNeverSent`.
