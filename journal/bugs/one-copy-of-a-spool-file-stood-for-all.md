# One copy of a spool's file stood for all

**Found by** an independent tester (a model): `remounted_disk_is_never_sent` and `kill_strands_a_file_in_the_refuge`.

**How it showed.** A disk dropped off and returned as another device, with all its files. 118,000 of 155,000 receptions were not sent, and 74,000 were logged as lost.
An agent that was killed while it emptied the refuge left 8,300 there, which the next did not send.

**Cause.** The spool knew one place for each number, and passed over any other. That was the dead mount in the first case, and the unfinished copy in the second.

**Fix.** A segment has a list of copies. The soundest is read, and all are deleted together. A newly found copy is owed like any other file.
Files no longer leave the refuge except by being sent, and the refuge is listed even if the spool's own folder fails. Only what the next agent could not find is moved: from memory, or from under a mount.

Never copying at all would have stranded what a new disk covers. Nor would it have done away with duplicates, which 0.5.0's spools may hold.

**Found on the way,** by reading: with a clock that is behind, agents with and without the disk would both number on from the refuge's last file. A number that is not from the clock now skips ahead at random.
By `SpoolBySeed`: the label of an unfinished copy outlived it, and then spoke for the whole file.

**Cost.** Files stay in the refuge until they are sent. After a remount a centre may get repeats, which it ignores.

The second script waits for a move that no longer happens. `unfinished_copy_strands_the_refuge` replaces it, and makes the unfinished copy itself.

**Tests.** `SpoolFaults.ADiskThatReturnsAsAnotherDeviceIsSentAtOnce`, `APartOfAFileNeverPassesForTheWhole`, `ACentreThatHasSavedAPart…` and `AClockThatIsBehind…`, and `SpoolBySeed`.
