# A lost history's reports and checkpoints came back after a restore

**Found by** an independent tester (a model): `operator/old_disk_after_restore`, `operator/restore_cut_short_archive`,
`operator/restore_stray_checkpoint`.

**How it showed.** A resumed feed and `replay --published` gave other reports under the same `seq` than the live feed,
under the all-clear.

**Cause.** Reports and checkpoints were keyed by tick number alone. An old disk had them past the restore, and so had an
archive whose last run was cut short.

**Fix.** The file `lineage` says whose they are. When the node's lineage leaves it, all past the last tick in common
move to `replaced/` before any is read or written. The commands take a report only if it fits its cut.

**Test.** `TwoHistories.*`.

**Cost.** One small file is written at each change of settings.

**Folders of 0.3.0** may have taken such reports in already, under the present settings. At their first start the reports after each branch are held
against the cuts, as far as a span that has no foreign one. That reads one span for each stop in the lineage, once. `TwoHistories.LostReportsThatAnEarlierReleaseTookInAreSetAside`.

**Rejected.** Checking each report against the node's own cut: an old disk's cuts are of the lost history too, until
repair has reached them.

**The script.** `operator/restore_cut_short_archive` still fails one check, that `seq` has no leap in the stored reports. That check is
older than the rule that [`seq` leaps at a restore](seq-used-again.md). Its other checks pass. An independent tester (a model) agreed, and a copy that requires
exactly one leap, at the restore, passed. `Restore.FromDataFoldersAtNewAddresses` requires the same.
