# A publisher that loaded a checkpoint differed from one that had run on

**Found by** an independent tester (a model): `restart_states_probe`. It came with [the fix for twins in an upgrade](upgrade-swaps-twins.md).

**How it showed.** While two aircraft shared an address, a restarted node disagreed with the others in the first tick after every checkpoint. After a second restart the two that had
restarted outvoted the third. Reports stopped for 4.7 s, and replay differed from the feed.

**Cause.** Loading went through the code that takes a ledger over in an upgrade, which ends the tracks of twins. The test of checkpoints had no shared address.

**Fix.** A loaded publisher is not new to its ledger.

**Test.** `Pipeline.ALoadedCopyStaysTheSameAmidFaultsAndSharedAddresses`. The same comparison, every 13 ticks for 25 to 30 s of nine full scenarios, found no other difference.

**Cost.** None.
