# Two starved voters set the pace for as long as they are starved (open)

**Found by** an independent tester (a model): `starved_voters_set_the_pace`.

**Recipe.** Six nodes in three zones. Two voters get a third of the processor time that they need. Shedding lasts as long as that does, though four nodes have room: 105 reports a second for 153, and none late.
If the two have no vote, it [ends in about 10 s](starved-machines-set-the-pace.md). The simulation shows both, with nodes that take 50 ms more for each job.

**Likely cause,** by reading. The lag that decides shedding is that of the second best publisher. Only voters publish, and a vote does not pass to another node for slowness. No fix has been tried.

**Test.** `KnownBug.TwoSlowVotersOfSixNodesKeepSettingThePace`.
