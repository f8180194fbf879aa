# A checkpoint could hold a state that only one node had

**Found by** an independent tester (a model): `wrong_checkpoint_stays`, `wrong_state_is_copied`.

**How it showed.** One bit was flipped in a node's calibrator. Its checkpoint went to disk before it was found to be odd, and stayed, so `wam replay --from` gave other reports than the feed.
With the third node down nothing noticed. Two nodes that then started from that checkpoint outvoted the sound one, and gave 63 other reports under the same `seq`.

**Cause.** Lanes' and tiles' states were compared with their results. The calibrator's and the publisher's were compared only after the checkpoint had been announced and saved, and only by two others.

**Fix.** The digest that publishers compare at a checkpoint's tick covers both states, so no checkpoint is made until two nodes agree on all of it. A node that is contradicted starts its calibrator again too.
Every node now saves its calibrator at those ticks, so that one which has just gained a vote can take part.

**Test.** `Dispute.ACalibratorThatDiffersGetsIntoNoCheckpoint`.

**Cost.** Nodes with no vote save the calibrator every 4 s. With one voter down, a difference holds reports for 1 s and the time to compute 4 s again.

**What is left.** During a rolling upgrade's warm-up, and on the last node of an engine, there may be nobody to compare with.
