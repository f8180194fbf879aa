# Keys were dated by another clock than revocations

**Found by** the script `ingest5/restore_does_not_leap_after_a_fast_clock`, whose restored nodes did not start.

**Cause.** A restore revokes what was issued to the nodes before `wall_now()`, and then issued keys dated by OpenSSL's `time()`. The script shifts only the first. On a real machine `time()` is the coarse
clock, which lags by up to a few milliseconds, so keys made just as a second begins could be revoked at birth.

**Fix.** Certificates are dated by `wall_now()`, and never before their holder's last revocation. It costs nothing.

**Test.** Only the script: the real window is too narrow for a test to hit.
