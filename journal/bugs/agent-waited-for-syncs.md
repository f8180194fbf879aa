# A slow sync held up the agent, and its writes

**Found by** an independent tester (a model): `clients/agent_hangs_with_its_disk` and `clients/agent_killed_on_slow_disk`.

**How it showed.** While syncs hung, any revocation or change of members stopped the agent's reading and sending. With syncs of 2 s, a kill lost 1.5 s and not 100 ms.

**Cause.** The list of nodes was synced on the agent's own thread, and the spool was synced on the thread that writes it.

**Fix.** A third thread does all syncs, and reads and keeps the list of nodes, trying again if that fails. The agent's own thread never uses the spool's disk.
A disk that does not answer is named in the log.

**Test.** `OnAnAilingDisk.ASyncThatHangsDelaysNeitherWritesNorTheCaller`. `Spooling.ALossOfPowerLosesAtMostASecond` now syncs each second itself, as that thread does, with its limit unchanged.

**Cost.** One thread. A change of members is on disk up to 1 s later. A kernel may still make a write wait for a sync of the same page, which no program can prevent.
