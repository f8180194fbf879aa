# Extending an archive backwards dropped its revocations

**Found by** an independent tester (a model): `recovery/archive_takes_older_settings`.

**How it showed.** After a restore from it, a revoked consumer read the feed.

**Cause.** Each run wrote the source's settings over the archive's, and a restore did not look at the checkpoint's.

**Fix.** Only newer settings are written, and a restore takes the newest of the file, the checkpoint and the cuts.

**Test.** `Archives.OlderSettingsNeverReplaceItsOwn`.

**Cost.** None.
