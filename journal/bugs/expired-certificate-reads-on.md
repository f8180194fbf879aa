# A connection outlived its certificate

**Found by** an independent tester (a model): `audit/expired_certificate_reads_on`.

**How it showed.** A consumer went on reading the feed after its certificate had expired.

**Cause.** TLS looks at the dates only in the handshake.

**Fix.** A node's port looks every 5 s, by the rule that closes the connections of revoked holders.

**Test.** `Keys.ExpiryClosesAnOpenConnection`.

**Cost.** A holder that is not renewed in time now stops at its expiry, and not at its next connection. Status warns 60 days ahead.
