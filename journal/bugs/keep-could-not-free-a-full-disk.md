# A shorter `--keep` could not free a full backup disk

**Found by** an independent tester (a model), with `keep_cannot_free_a_full_disk.py`.

**How it showed.** Every run exited with 2, and deleted nothing.

**Cause.** Expiry followed only a copy that had succeeded, and itself began by writing labels.

**Fix.** After a failed copy the archive is expired from its own end, and the copy is tried again while that frees room. First the source must show that it continues the archive, and give its next cuts and blocks.
If even the labels find no room, the old receptions and reports go before them.

**Cost.** A run that is killed at that moment leaves readers an error for the expired part, until the next run.

**Tests.** `KeptArchives.AShorterTimeFreesADiskThatHasNoByteLeft` and `NoRoomIsMadeForAWrongRangeOrASourceThatCannotBeRead`.
