# A start needed every cut since tick 1

**Found by.** An independent tester (a model): `operator/upgrade_after_expiry`, `operator/restore_older_archive`,
`storage/nonvoter_reloads_all_cuts`.

**How it showed.** An upgrade of a cluster whose history had expired never settled a tick. A node without a vote that started
first loaded all cuts, and wrote them again.

**Cause.** A node needs the cuts since the newest checkpoint, and "I know of none" was the same number as "there is none": 0. A
checkpoint of another engine was dropped, and a node without a vote has none.

**Fix.** A node announces its checkpoint whatever the engine, with that engine's version. With none known, a voter needs the last
1,024 cuts above the floors, and another node only the top. The engine starts from tick 1 only when two voters have been heard and
no node names a checkpoint.

**Tests.** `ColdStart.AnUpgradeNeedsNoCutThatHasExpired`, `ColdStart.ANodeWithoutAVoteDoesNotWriteItsCutsAgain`.

**Cost.** The heartbeat changes, so nodes of 0.3.0 and 0.4.0 do not talk to each other.

**Considered.** Bounding the need by the floors alone. That still loads 30 days of cuts, and cuts of 0.2.0 have no floors.
