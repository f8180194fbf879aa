# A disk that returned cut the agent off

**Found by** an independent tester (a model): `returning_disk_cuts_the_agent_off`.

**How it showed.** All three nodes were replaced while an agent's disk was away. When it was mounted again, the agent hung up and dialled only the retired nodes.

**Cause.** Notes that were found on a disk replaced the agent's own, whatever their age. The refuge had none, so by reading a restart without the disk would have cut it off too.

**Fix.** Only news is taken from them. Members are taken if they are newer and the agent is not connected. A mark is taken if it is later, or of another branch, since that may show that history was set back.
The refuge has notes too. They are written each second only while it is in use, since it may be on flash memory.

**Cost.** One more small file, written when the members or the branch change.

**Tests.** `CentreNotes`.
