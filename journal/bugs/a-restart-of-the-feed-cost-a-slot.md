# A clean restart of a joined feed cost aircraft en route a slot

**Found by** `Receivers.EveryOutputOfTwoCentres`, which failed now and then with 8 of 9 Mode A/C targets. It was run again with each centre's own feed recorded beside it. It failed once in 84 runs, with no target renamed or unpaired. With only the first cause below mended, it failed three times in 30, all on one phase of the slots. One of those was traced.

**Cause.** There were two.

- A new feed began at the present, and showed nothing for 0.5 s more, in case the one before had shown it. A restart of 0.4 s so lost 0.9 s of reports, which for an aircraft en route is a hole of 11 s.
- The test wanted each target in each span of 6 s. One aircraft of its sky fills every slot with reports that are 6.4 s apart, even in the centre's own feed.

**Fix.** A feed that stops cleanly leaves a note beside its state file, with that file's digest and the tick that it had reached at each centre. The next one deletes the note, goes on from those ticks, and lets each track say what was shown.
The note is taken only once, since its taker may be killed before it saves. While the centres' sites differ, the 0.5 s stay, because unpaired targets could repeat a reply.

**The test** now takes what is due from the survivor's own feed, and wants all of it under the old names, where it wanted over 90%. Its timing, traffic and seed are as they were, and it has one more consumer.
It fails 3 of 30 runs of the build before, once by [a target with no codes](codeless-target-lost-at-a-change-of-centre.md). With both mends it passed 130 of 130, of which 30 were of the final code.

**Tests.** That one, and `JoinedTracks.AFeedThatTakesOverAtOnceLosesNoSlotAndRepeatsNothing`.
