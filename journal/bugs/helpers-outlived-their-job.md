# Helper threads could outlive a job that was short of memory

**Found by** a reading of the code, after an independent tester (a model) saw one failed allocation abort a node.

**How it showed.** Only in the test below.

**Cause.** `JobThreads::for_each` asks for helpers one by one, which allocates. If that threw, the job unwound while the earlier helpers still worked on its objects.

**Fix.** The job goes on with the helpers that it has.

**Test.** `NodeJobsShortOfMemory.NoHelperOutlivesTheJobThatCalledIt`. It replaces `operator new`, so it is left out under the sanitizers.

**Cost.** None.

**The abort stays.** A compute thread allocates outside the guard for its signal stack, to hand a result over, and to start its successor. By reading, a failure there ends the process before the result is used,
and that is a crash like any other.
