# Clocks that stepped past the certificates' expiry stopped reports

**Found by** an independent tester (a model): `clocks_past_certificates`.

**How it showed.** Two nodes' clocks stepped by 1,024 weeks, and no report came until they were mended. 0.3.0 was unharmed.

**Cause.** The check that ends the connections of expired certificates went by the node's wall clock alone.

**Fix.** The time that a certificate had left when it connected must also have passed on the steady clock.

**Test.** `NodePort.AClockThatStepsPastEveryExpiryEndsNoConnection`.

**Cost.** A connection that was made under a slow clock outlives its certificate by that much. A node with such a fast clock still refuses new connections.
