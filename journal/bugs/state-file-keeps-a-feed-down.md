# A joined feed did not start on a read-only disk, or for 62 s on a damaged state file

**Found by** a reading of the code.

**Cause.** The lock had to be opened for writing before anything else. And nothing but the one file knew which track numbers were in use.

**Fix.** If the disk refuses the lock, the feed reads the file and goes on, and each save tries for the lock first. A folder that is missing or forbidden is still refused.
Each save keeps the one before as a hard link. That stands in for a damaged file, as it would after a loss of power.

**Cost.** One more file. If both are damaged, the feed still waits 62 s. Two feeds that start on one read-only folder with no `--state` read the same file.

**Tests.** `StateFile.OneThatCannotBeLockedIsReadAndWrittenOnlyOnceItCanBe`, `StateFile.TheSaveBeforeStandsInForOneThatIsDamaged`.
