# One centre's expired keys kept a joined feed from starting

**Found by** an independent tester (a model), with `one_expired_key_stops_both.py`.

**How it showed.** The feed exited with 2, though the other centre would have served it. The same keys stopped SIGHUP from reloading the other centre.

**Cause.** The start and the reload each demanded both centres' keys.

**Fix.** One centre's are enough to start, and each is reloaded by itself. The other's fault is logged, and its keys are read again at each retry. So a mistake in one bundle now shows in the log, and not in the exit code.

**Test.** `test_one_centre_serves_through_its_reloads…` in `tests/receivers/test_feed_files.py`.
