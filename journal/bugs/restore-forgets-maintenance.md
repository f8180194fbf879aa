# A restore kept a station disabled, and forgot why

**Found by** an independent tester (a model): `restore_hides_a_disabled_station`.

**How it showed.** A station that was disabled after the archive's end stayed so, and status never called it overdue.

**Cause.** The admin folder kept the newest description, and not the reasons and end times that go with it.

**Fix.** It keeps both, and a restore takes both. **Cost.** None.

**What failed.** A new reason or end time makes no new revision, and was still undone (`restore_undoes_a_new_end_time`, `EditedCluster.KeepsANewEndOfMaintenance…`).

**Test.** `EditedCluster.KeepsWhyAStationIsDisabledThroughARestore`.
