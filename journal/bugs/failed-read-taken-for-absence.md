# A failed read was taken for absence

**Found by** an independent tester (a model): `recovery/lone_node_failed_read`, `recovery/unreadable_archive_exits_0`;
and a reading of the code, for the intake and the checkpoints.

**How it showed.** One EIO as a lone node started made it fork history before 900 acknowledged receptions, or delete a
file of its intake. An unreadable archive was exported in part with exit 0.

**Cause.** The readers of labels, bodies and small files caught the error and returned nothing, and the index remembered
that.

**Fix.** Stores report each failed read to their owner and remember nothing of it. `Recording` throws if a read failed
and the answer is incomplete. The commands throw, except for one node's folder among several. Files that could not be
read are not deleted.

**Test.** `FailingDisk.*`, but for those named under other bugs.

**Cost.** A node does not start while its newest cuts, settings or promise cannot be read. Export fails if two folders
have read errors, even where a third could serve.

**Rejected.** Throwing at the read itself: one bad sector would then hide its whole file, and repair could never mend
it.
