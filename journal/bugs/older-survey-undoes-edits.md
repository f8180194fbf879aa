# An older survey silently undid later edits (N7)

**Found by** a reading of the code.

**How it showed.** `wam network apply` of a folder with no revision note put back an old position or state, if that row had also been edited, or if the later edit was made under 0.2.0.

**Cause.** Such a folder was judged by whether a row was exactly one that an edit had replaced.

**Fix.** Once the description has been edited, a folder with no note may add rows, and remove them with `--remove`, but not change any without `--undo`.

**Test.** `Destruction.AnOlderCopyOfTheNetworkUndoesNoEdit`.

**Cost.** A script that makes a new folder for each edit must begin with `wam network save`, or pass `--undo`. Refusing additions too was considered; it would stop more such scripts, and an addition shows in the output and destroys nothing.
