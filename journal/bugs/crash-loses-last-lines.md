# A crash lost the last lines of the log

**Found by** a reading of the code.

**How it showed.** Lines that were logged just before an abort were never written.

**Cause.** A thread of its own writes the log, and only an exit waited for it.

**Fix.** The handler of a fatal signal waits for it too, for 1 s at most.

**Test.** `LogDeathTest.AnAbortWaitsForTheLastLines`.

**Cost.** A crash takes up to 1 s longer if the log is stalled. SIGKILL, and a stack overflow on a thread with no signal stack, still do not wait.
