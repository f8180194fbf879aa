# A disk of a lost history won if clocks were wrong

**Found by** an independent tester (a model).

**How it showed.** Two clocks were 1 h fast at a cold start of the first history, or 1 h slow at a new founding, and were then set right. A node returned on its old folder. The others then held none of about 34,000 acknowledged receptions, in 4 of 4 runs.

**Cause.** An epoch is numbered by the middle clock of its founders, and the higher epoch won whatever its lineage.

**Fix.** A node refuses a lineage that lacks one of its settled ticks, and treats nodes that have it as absent. It gives way only if it has just started and is in the minority.
If its own epoch is the higher, it then stops. [The rules](../../docs/consensus.md#two-histories) read no clock, and only drop messages, so the models are unchanged.

**Tests.** `LostHistory.ADiskThatWouldOutrankThePresentIsRefusedAndNamed`, `LostHistory.ItIsRefusedInAColdStartWhichGoesOnOnceItIsEmptied`.
The simulation's random faults now include `lost-history`, `lost-history-in-a-cold-start` and `wrong-clocks-in-a-founding`.

**What failed at first.** A node that knew nothing took the lost history from the returning disk, restarted, and made a majority for it. The random faults found that, and only a folder that took part
now counts (`LostHistory.ANodeThatHasOnlyHeardOfItGivesItNoMajority`). And an independent tester (a model) found that nodes on an archive refused their own new epoch, since its settings may be newer than its cuts
(`PutBack.SettingsFromAfterTheLastCutAreNoOtherHistory`).

**Cost.** A node that has missed an epoch's first cut waits for the settings, about one heartbeat, before it follows. A folder whose epoch is the higher must be moved aside by hand.
In a cold start with most voters on lost disks, the majority now wins, where right clocks used to decide.

**What stays.** Epochs are still numbered by the clock. That lets a lost disk rejoin by itself, and agents and feeds, those of 0.3.0 too, take the members from the higher position.
