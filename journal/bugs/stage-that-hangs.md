# A stage that never returned stopped reports for good (N20)

**Found by.** A reading of the code.

**How it showed.** Nothing timed a job, and a restart computed the same tick again. A failed job's thread also went on with its
half-used buffers, and a thread that could not start broke a running batch.

**Cause.** The guard caught only exceptions and fatal signals.

**Fix.** A timer on each thread's processor time ends a job after 10 s, as a crash does, and the cluster skips that tick for that
stage. A job that waits for 30 s stops the watchdog's reassurance. A thread is replaced after any failure.

**Tests.** `Faults.hang-lane`, `CrashGuard.EndsAJobThatNeverReturnsButNotOneThatWaits`,
`NodeJobs.NoJobMeetsWhatAFailedOneLeftOnItsThread`, `NodeJobs.AJobThatWaitsForEverIsNoticed`.

**Cost.** Such a hang is 11 s of silence. A node still runs on after a caught crash, with a heap that may be damaged; its results
are compared, and its storage is checksummed.
