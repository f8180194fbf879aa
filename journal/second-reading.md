# A second reading of what was said to have no fix

An independent reader (a model), who wrote none of the changes, judged each claim from the journal and the manual at fb0433fe. No mend below has been built or tried.

| bug | does the claim hold? | mend |
|---|---|---|
| A disk that nothing foretold is mounted over a stopped agent's spool, and hides it. | **No.** No agent can know that the disk will come, but it need not know: the refuge is safe in both worlds. Nothing acknowledged is lost. | While the spool is on the refuge's file system, write in the refuge, or link each file there. Files are already sent from where they lie. |
| The all-clear stands over copies that were damaged or deleted since they were last read. | **Yes** for damage, which can follow any read. A loss also takes two bad copies and a wipe. **No** for a planned wipe, which need not rest on an old read. | Keep the old disk until its replacement is whole, or read the other copies first. List the files afresh when the all-clear is asked for. |
| Acknowledged receptions are lost when two disks fail, lie or are put back. | **Yes.** A receipt means two disks, and nothing recovers what both have lost. The brief asks for one failure. | Only more copies before a receipt, and so more voters. |
| What a joined feed showed cannot be replayed, and two such feeds can differ in ids. | **Partly.** What is shown while no disk takes it cannot be kept unless displays wait. Feeds that share nothing cannot agree on ids. The rest is a choice. Each centre still replays, as the promises now say. | Record when each centre's ticks came, with the feed's state. The join could then be replayed up to the last sync. |
| A feed's file repeats up to 1 s, if it is moved away or compressed after a loss of power. | **Yes,** once the file is out of reach: the feed cannot know what it kept. A repeat that is logged is better than a gap. | `--rotate-every` avoids it. A hard link would keep the file in reach, and was fairly declined for its cost. |
| Full spools drop receptions that were never acknowledged. | **Yes.** A disk is finite, the drops are counted, and the brief saves only what is acknowledged. That does not explain why an overloaded cluster acknowledged only 3 to 12%. | None for the drops. The low share is an open matter of capacity. |
| A Mode S aircraft is first shown as a Mode A/C target. | **Yes,** for an address that one station hears at a time: a test builds both worlds with equal receptions. The place is right. Each new case needs its receptions read, since four of six earlier ones were mendable. | None, short of withholding true Mode A/C aircraft. Waiting was tried, and gained nothing. |
| Two Mode A/C aircraft within about 80 m are one target, with either's codes or their sum. | **Yes,** while neither has answered alone. A null that was safe in both worlds would take every Mode A/C code. The flag is on all of them, so it is no mend. | It can be narrowed: state a new track's squawk only after a second pass. The sum of 7000 and 1200 was refuted 3 ms later. |
| Outputs have gaps on a link that is 2 s late each way. | **Yes** for displays: with no trusted clock a round trip cannot be split, and the brief lets such late reports be skipped. **Not shown** for the gaps of 3 s on standard output, which should not depend on a report's age. | Let the operator declare the feed's clock sound. Trace the gaps on standard output. |
| A node runs on after a caught crash, with a heap that may be damaged. | **No.** It is a cost that was accepted. Comparing results guards reports, but the same heap serves votes and storage, and a checksum does not show earlier damage. | Restart such nodes one at a time, once the tick is passed. Or run the stages in processes of their own. |
| A Mode A/C code is null in up to a third of garbled reports. | **Yes,** as a rule: the brief prefers nothing to a guess. In formations it took wrong codes from 263 to 1. The share is not shown to be the least possible. | None seen that is as safe. |
| On real arrival times only 71% of slots get a good report, for a target of 80%. | **No.** Earlier builds gave 80.1%, and one step against drags of GNSS cost six points. It is a trade, on the side that the brief asks for. | Measure it again, now that GNSS clocks lapse after 2 s. Then count what each rule withholds that was right, and tell real multipath from drags. |
| Airliners get no reports where stamps have always lain over 550 ms before their hand-overs. | **Yes** for what the cluster receives, and silence is right. It now holds for longer delays too. **No** for live agents, which can know more. | Send, as a recorded frame, the agent's round trip to its receiver and a Radarcape's word that its time is UTC. Or let the operator declare a station's offset. A round trip cannot see a relay's buffer. |
| A node that is cut off accepts revoked keys for 10 s, and answers a revoked operator for longer. | **Yes** for the 10 s: any node that outlasts a short silence has such a window. **No** for the rest, which are choices. | On its return, let it drop a revoked station's unacknowledged uploads before it offers them. While alone, let it say only that it is cut off, and give no settings. |
| One node's keys can corrupt the recording and the feed. The recording, the local console, UDP and SBS are unprotected. | **Yes,** as a limit of scope: the brief names crashes and partitions, and no hostile node. It is not impossible. | Stations could sign uploads, and feeds demand two publishers that agree. An encrypted disk, a login by default and a tunnel cover the rest. |
| Reports stop if a voter restarts just after another dies. | **Yes** for a crash, while a disk may be an old copy. The two survivors cannot rule out a cut that the absent voter settled with the restarted one. Settling on all three only moves the doubt to the step that drops a voter. Three of four would do. But the world that it guards against also takes two failures, so the wait is the price of a promise beyond the brief's. **Not shown** for an orderly restart. | A voter that stops in good order could leave its pledge with one named voter, and vote no more. That one's memory cannot be an old copy. It needs the model checker first. |
