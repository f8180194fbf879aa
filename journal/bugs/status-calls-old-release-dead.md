# Status called a sound cluster of the last release dead

**Found by** an independent tester (a model): `status_calls_old_release_dead`.

**How it showed.** At step 2 of an upgrade it said `NOT SERVING: no node answers`, while reports flowed.

**Cause.** A node ends a call that it does not understand, and that counted as being down.

**Fix.** If no node gives a status, and one twice takes the call and ends it, status exits with 2 and names the other release's program. The guide asks with that.

**Cost.** None.

**Test.** `OtherRelease.IsNotCalledDead`.
