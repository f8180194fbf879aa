# With revoked keys, status called a sound cluster not serving

**Found by** an independent tester (a model): `operator/status_with_revoked_keys`.

**How it showed.** `NOT SERVING: no node answers`, with exit code 1.

**Cause.** A node's refusal of the certificate counted as no answer.

**Fix.** If no node gives its status and one refuses the certificate, status says so and exits with 2. [Restore](restore-beside-running-nodes.md) has its own entry.

**Test.** `Keys.StatusWithRevokedKeysSaysThatItCouldNotAsk`.

**Cost.** None.
