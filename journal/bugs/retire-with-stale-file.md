# `wam retire-node` said that a live member had left

**Found by** an independent tester (a model): `operator/retire_with_stale_file`.

**How it showed.** With a cluster file from before the name had passed to another node, it exited with 0 at once, so the machine could have been wiped.

**Cause.** The name was turned into an id by the file.

**Fix.** The command first gets the settings in force, and falls back on the file only if no member has the name.

**Test.** `Keys.ARetirementRevokesUnrecordedKeysAndGoesByTheNodeThatHasTheNameNow`.

**Cost.** None.
