# With a voter down, a `--from-seq` in the future failed late

**Found by** a reading of the code: its fix had been left on a branch.

**How it showed.** Whether the first refusal ended the feed depended on the instant at which it had connected.

**Cause.** The feed's wait was counted only up to a publisher's last condition, which may be a second before its refusal.

**Fix.** It is counted up to the refusal. It has no cost.

**Test.** `Feed.ASeqInTheFutureIsAnErrorWheneverInTheSecondItIsAskedFor`.
