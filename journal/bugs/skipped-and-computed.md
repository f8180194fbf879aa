# A tick was skipped that other nodes had computed

**Found by.** An independent tester (a model): `skip_of_a_tick_that_others_computed`, `lost_blocks_still_stop_reports`.

**How it showed.** One allocation failed on each of two nodes in the same tick. The sound nodes went out of service, and on five nodes no report came again.
With four copies of each lane, reports went on without the skip, and replay differed in 960 of 1,454. After blocks were lost on every disk under running nodes,
sound nodes were ousted too, or reports never returned.

**Cause.** Two failures were taken to show that no copy could compute the tick. Nothing undid what had been computed before a skip, neither a node's state nor its votes.

**Fix.**

- A stage is skipped only once all but one of the nodes that run it have failed. One copy can publish nothing. With fewer failures the stage is tried again.
- A node that had begun a step which a settled cut skips goes back to the checkpoint.
- Results name the skips that their sender has heeded, and are compared only with those that rest on the same. A new skip empties the ballots.
- A node that is past a lost tick goes back once no publisher has advanced for 10 s. It used to wait until its own calibration was ahead of them, which it might never be.
- The searches for the next ticks' blocks are renewed however many there are. From 200 on they had been forgotten, and a loss was given up one tick at a time.

**Tests.** `FailedJob.OnTwoNodesInOneTickOustsNoOtherAndReplayAgrees`, `LostTraffic.SomeNodesMayHaveComputedWhatOthersLack`, `LostTraffic.VotesFromBeforeItWasGivenUpDoNotCount`.

**Cost.** Where two of five calibrators fail in one tick, reports wait for their next try: 6 s in one run. A stage that fails again and again on two nodes, and never on two others,
is not skipped, so reports wait as long as some unit has under two copies that work. A skip makes every node fetch the results that it held.
