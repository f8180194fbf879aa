# The hourly archive of a dead node succeeded for ever

**Found by** an independent tester (a model): `hourly_archive_of_dead_node`.

**How it showed.** `nothing to add` and exit 0, without the node's last hour.

**Cause.** An hour had ended only if the folder's head said so.

**Fix.** It ends by the clock. What there is is copied, and the command exits with 1.

**Test.** `OldFolder.TheHourlyArchiveCopiesItsLastHourAndFails`.

**Cost.** Archiving a cluster that was stopped before the last whole hour exits with 1, unless `--to` names its end.
