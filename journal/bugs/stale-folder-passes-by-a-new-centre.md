# A stale folder undid edits at both centres, by way of a new standby

**Found by** an independent tester (a model): `stale_folder_passes_by_the_new_centre`. It came with [an earlier fix](stale-folder-at-rebuilt-centre.md), and was in no release.

**How it showed.** A survey was corrected, and a standby made from `wam network save`. The original folder, applied to both, moved the station back and enabled a disabled one, with no `--undo`.

**Cause.** The standby had no edits to undo, so it took the folder, which then noted that it began with the standby's description. The first centre had the same description, and believed the note.

**Fix.** The note says whether the folder was known to begin there, or merely was not refused. In the second case each centre still checks it against its own edits. That also holds if the centres are named one at a time.

**Cost.** None.

**Test.** `RevisionsAcrossABreak.AFolderWithNoNoteUndoesNoEditThoughANewCentreHasTakenIt`.
