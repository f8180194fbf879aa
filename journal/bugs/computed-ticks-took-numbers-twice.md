# Reports that one voter computed for an upgrade shared their numbers with the new engine's

**Found by** an independent tester (a model): `one_voter_prepares`.

**How it showed.** Three nodes of 0.5.0 stopped cleanly, and only one had the old program. In 3 of 31 runs a feed and the disks had different reports under one `seq`.

**Cause.** That voter stored, and so served, the ticks that it had computed, before the ledger was chosen. The other two showed meanwhile that those ticks had never been sent, and the new engine took their numbers.

**Fix.** Computed ticks are stored once the ledger is settled, and only those that it does not call unsent. A voter that stopped cleanly prepares nothing by itself.

**Test.** `StoppedUpgrade.TicksThatOneVoterComputesAfterACleanStop…`.

**Cost.** A crash of that voter between the settling and its store leaves those reports unstored until `wam prepare-upgrade` is run again.
