# An archive forgot its older history

**Found by** an independent tester (a model): `recovery/archive_forgets_its_start`.

**How it showed.** After one failed read or flipped bit in its first cut, the next run began the archive anew at the
nodes' oldest tick, with exit 0.

**Cause.** An archive counted as new if its first cut could not be found.

**Fix.** It is new only if it has no cut at all. Its start is the label's.

**Test.** `FailingDisk.AnArchiveNeverForgetsItsStart`.

**Cost.** With that cut damaged, each run adds what is new and then exits with 2, naming it.
