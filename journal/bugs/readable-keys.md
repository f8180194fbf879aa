# Keys that others could read were used

**Found by** an independent tester (a model): `stress/readable_keys_are_used`.

**How it showed.** The authority's key and a node's key for etcd were used at mode 0644.

**Cause.** The mode was checked by one of the three callers that read a key.

**Fix.** The function that reads a private key checks it.

**Test.** `Keys.AnAuthorityThatOthersCanReadIsRefused`.

**Cost.** Such a key must get `chmod 600`, as the message says.
