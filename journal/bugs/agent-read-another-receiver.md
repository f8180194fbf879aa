# An agent read another receiver at its own one's old address

**Found by.** An independent tester (a model).

**How it showed.** With `--beast NAME`, the name lapsed or moved, and its old address went to another receiver. The agent saved
that one's frames under its own id, 869 of 1,064, and stayed there. 0.3.0 did not.

**Cause.** The input connected by `Lookup::result`, whose last address serves if the answer is a failure or slow. That is safe
only for a peer with a certificate.

**Fix.** The input waits for `Lookup::answer`, which is never stale. Its 5 s for connecting begin after that, so a slow name
server only delays it.

**Tests.** `BeastInput.NeverTurnsToTheAddressThatANameOnceHad`.

**Cost.** While the name server is away, an agent cannot reconnect to a receiver that is given by name.
