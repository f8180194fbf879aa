# The archive timer shut 0.2.0 out of its own archive

**Found by** an independent tester (a model): `operator/archive_timer_across_upgrade`.

**How it showed.** After the first run of the new program, neither release could replay the old part.

**Cause.** The run added records of a later format.

**Fix.** An archive in an earlier format is refused, and left as it is.

**Test.** `Archives.OneInAnEarlierFormatIsLeftForTheReleaseThatReplaysIt`.

**Cost.** After an upgrade from 0.2.0 the timer needs a new folder.
