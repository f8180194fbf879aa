# A flipped bit in an archive's `settings` blocked the restore

**Found by** an independent tester (a model): `flipped_settings_block_the_restore`.

**How it showed.** `wam restore` said that the archive was another cluster's.

**Cause.** Only a node fell back on the settings in its checkpoints and cuts. The readers took cluster 0.

**Fix.** Both share that fallback, and readers say so for an archive.

**Cost.** None.

**Test.** `Restore.TakesTheSettingsFromHistoryIfTheirFileIsDamaged`.
