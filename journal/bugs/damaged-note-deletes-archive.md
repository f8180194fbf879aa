# One flipped bit made `--keep` delete archived history

**Found by** an independent tester (a model): `flipped_note_makes_keep_delete_the_archive`.

**How it showed.** With `archived-earlier` or `archived-reports` damaged, the next run deleted all that the file spoke for, two minutes old, and exited with 0.

**Cause.** Damage was read as absence, and expiry deleted all below the floor that this gave.

**Fix.** Expiry goes by age alone. A damaged note is worked out again from the cuts, blocks, checkpoints and reports. An error would have stopped the backup and the restore.

**Cost.** Until the next run mends it, each reader reads the older data. Spans whose reports were awaited are forgotten. A note that is deleted outright still hides the older data from a reader with no `--from`, since an interrupted run also leaves data before the label (`KnownBug.ADeletedNoteHidesTheStretchBeforeAnArchivesHole`).

**Test.** `MissedRetention.DamagedNotesAreMadeAgainFromTheData`, `MissedRetention.NothingIsDeletedForLackOfANote`.
