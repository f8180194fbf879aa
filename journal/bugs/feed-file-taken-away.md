# A feed went on writing to a file that had been moved or deleted

**Found by** a reading of the code.

**How it showed.** After a rename, as logrotate makes, no new file began. Once the old one was compressed or deleted, every further report was lost, and the log said nothing.

**Cause.** The file was opened once, and a write to a file with no name succeeds.

**Fix.** Before each write the feed checks that the path still names its file, and that this is no shorter. If not, it says so and begins a new one from the bookmark. It keeps
the bookmark in memory too, in case the whole folder has gone.

**Test.** `KilledFeed.AFileThatIsMovedDeletedReplacedOrCutShortIsNoticed`, and `test_a_file_that_is_taken_away_goes_on_in_a_new_one` in `tests/receivers/test_feeds.py`.

**Cost.** Three more `stat` calls for each write, and a new subscription for each new file. What is written between another program's copy and its truncation or deletion
is in neither file. No writer can know where the copy ended, so the log warns of that.
