# A joined file named no gap where a centre had stopped during the feed's stall

**Found by** an independent tester (a model), with `stall_over_a_centres_stop_leaves_a_hole.py`.

**How it showed.** The feed was paused for 22 s, and centre 1 was down for 12 s of that. The file lacked 547 of centre 2's reports, and named no gap.

**Cause.** Holes within one centre's ticks were found by their numbers, which go on by one across a stop.

**Fix.** Any step of over 500 ms between two leading ticks is a hole. So is a time in which a degraded centre catches up out of step with the other, whose reports then cannot fill in.
A shorter stall at a change of centre is no longer taken for one.

**Cost.** While one centre is dead, such a stall of the other is named as a gap, though nothing more was published.

**Tests.** `JoinedFile.NamesACentresStopThatTheOtherWasNotHeardThrough`, `Coverage.AChangeOfCentreAtALongTickIsNoHoleButOneAtASkipIs`.
