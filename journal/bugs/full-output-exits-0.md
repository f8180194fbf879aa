# Commands exited with 0 when their output could not be written

**Found by** an independent tester (a model): `audit/full_output_exits_0`. The non-blocking case is from that tester's reading of the code.

**How it showed.** On a full disk `wam network areas`, `numbers`, `check`, `score` and `console-login` left an empty file and reported success. A standard output
that another program had made non-blocking failed when it was full.

**Cause.** What was printed through `stdout` was flushed by `exit`, which reports nothing. `EAGAIN` was taken for a failure.

**Fix.** `main` flushes and checks `stdout` after every command, and exits with 2. A write waits for room.

**Test.** `Output.ThatCannotBeWrittenFailsTheCommand` and `OutputFile.WaitsForRoomInAPipeThatIsNonBlocking`.

**Cost.** None. A `console-login` that fails so has already replaced the password, and must be run again.
