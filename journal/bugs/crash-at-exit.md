# An offline command could crash as it exited

**Found by** `bench/odd_networks.py`, on a busy machine.

**How it showed.** One run of `wam score` in about 900 ended with a segmentation fault. The same input then passed 30 times. Any command that uses oneTBB could do so, after its work was done, and a script would take that for a failure.

**Cause.** The kernel's log put the fault in `pthread_detach`, on a read of a thread's stack. The only caller was oneTBB's finaliser, which tells each worker to end and then detaches it. glibc reads the thread's descriptor after it has marked it as detached, and by then the worker may have freed it.

**Fix.** Every program that links oneTBB joins its workers as it exits, so none is detached. The project's own three detached threads cannot end during the call.

**Test.** `JoinWorkers.NoneIsLeftForOneTbbToDetach`. The crash itself is too rare to test.
