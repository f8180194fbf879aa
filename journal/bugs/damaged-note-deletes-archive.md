# One flipped bit made `--keep` delete archived history

**Found by** an independent tester (a model): `flipped_note_makes_keep_delete_the_archive`.

**How it showed.** With `archived-earlier` or `archived-reports` damaged, the next run deleted all that the file spoke for, two minutes old, and exited with 0.

**Cause.** Damage was read as absence, and expiry deleted all below the floor that this gave.

**Fix.** Expiry goes by age alone. A damaged note is worked out again from the cuts, blocks, checkpoints and reports. An error would have stopped the backup and the restore.

**Cost.** Until the next run mends it, each reader reads the older data. Spans whose reports were awaited are forgotten.

**The rest,** from a reading of the code. A deleted note hid the older data from a reader with no `--from`, a damaged label stopped the timer, and on a full disk the attempt to mend a note stopped `--keep` from making room.
Every archive now has both notes, so a missing one is worked out as a damaged one is. So is the label, from the notes and the first checkpoint. The check that the source can be read writes nothing.
An archive of 0.5.0 whose widening was interrupted now shows that part as a stretch of its own. The skips in a lost label are taken again by the next run.

**Test.** `MissedRetention.DamagedNotesAreMadeAgainFromTheData`, `MissedRetention.NothingIsDeletedForLackOfANote`, `MissedRetention.NoLossOfItsLabelOrNotesHidesAnythingOrStopsTheTimer`, `KeptArchives.SoItDoesWithADamagedLabelOrNote`.
