# After `/tmp` was emptied, a restarted voter never voted again

**Found by** an independent tester (a model): `emptied_tmp_costs_a_vote`.

**How it showed.** The all-clear stood, and no log gave a cause.

**Cause.** etcd's sockets were made once and never checked. Open connections went on, and no new one could be made.

**Fix.** A node that finds a socket gone says so, and restarts its member in a new folder. That lies in the data folder if the temporary one is gone, as a unit's private one can be.

**Cost.** If most voters lose theirs together, they found a new epoch. In one run of three local nodes with 16 reports a second, the longest gap between reports was 0.49 s, against 0.3 s before. `seq` was unbroken, also with a voter down.

**Test.** `Etcd.AMemberWhoseSocketsAreDeletedStopsAndCanReturn`, `SocketFolder.LiesElsewhereIfThereIsNoTemporaryFolder`.
