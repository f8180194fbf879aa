# `wam explain` said that nobody heard an aircraft during a long link cut

**Found by** an independent tester (a model): `provider5/explain_says_nobody_heard_after_a_long_link_cut`.

**How it showed.** After a cut of 60 s all five answers said so, while the recording had 21 to 69 receptions of that
second.

**Cause.** Backlog was sought for 30 s, and a station that had delivered nothing was taken to have heard nothing.

**Fix.** The search goes on, for up to 10 minutes, while stations that served the aircraft are silent. The answer names
those that stay so.

**Test.** `Recorded.BacklogIsSoughtUntilTheAircraftsStationsHaveDeliveredIt`,
`Recorded.StationsWhoseBacklogHasNotComeAreNotSaidToHaveHeardNothing`.

**Cost.** If such a station never comes back, 10 minutes of receptions are read.
