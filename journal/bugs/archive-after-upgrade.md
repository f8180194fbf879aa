# An archive that began at an upgrade could not be replayed

**Found by** an independent tester (a model): `archive_after_upgrade`.

**How it showed.** Replay and explain exited with 2: no folder had a checkpoint.

**Cause.** Such an archive begins with the warm-up, which needs none, but readers asked for one first.

**Fix.** A warm-up at the start of a copy is a starting point. An archive also keeps the first checkpoint of each engine
in a span.

**Test.** `Folders.AfterAnUpgradeReplayWarmsUpAndTakesOverTheLedger`.

**Cost.** None. A restore still needs a checkpoint, and says so.
