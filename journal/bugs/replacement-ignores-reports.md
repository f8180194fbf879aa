# Replacing machines in turn lost old reports

**Found by** an independent tester (a model): `replace_ignores_the_refill_of_reports`.

**How it showed.** Three voters were replaced, each as soon as `wam replace-node` allowed. The reports of 3,199 ticks, whose receptions had expired, were gone.

**Cause.** The guard read `repairing`, which speaks only of receptions.

**Fix.** Each node says in `share_is_whole` that it has audited its receptions and, if it votes, its reports. The guard needs that word from every other node itself.

**Cost.** Replacing a running node waits for the reports too, and the admin machine must reach every node.

**Test.** `Upkeep.VoterSaysThatItsShareIsWholeOnlyOnceItHasTheOldReportsToo`, `Replacing.ARunningNodeIsNeededUntilTheOthersAreWhole`.
