# A revocation from a fast clock refused later keys

**Found by** an independent tester (a model): `recovery/revoke_with_fast_clock`.

**How it showed.** Keys that were issued after the clock had been put right were refused until it caught up.

**Cause.** The revocation was dated by the admin machine's clock, and cannot be taken back.

**Fix.** It takes the earlier of that clock and the cluster's tick time.

**Test.** `Keys.ARevocationFromAFastClockLetsLaterKeysIn`.

**Cost.** One more round of questions in the command.
