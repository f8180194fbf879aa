# A state file that was damaged at its start kept a joined feed down

**Found by** an independent tester (a model): `damaged_state_keeps_feed_down`.

**How it showed.** With one bit flipped in the first three bytes of the file, or of the save before, the feed exited with 2 at every start.

**Cause.** Those bytes are what keeps `--state` from writing over another file.

**Fix.** Either save shows that the other is a feed's too.

**Cost.** A file that is put in the place of one, while the other is left, is written over.

**Test.** `StateFile.EitherSaveShowsThatTheOtherIsOnlyDamagedAtItsStart`.
