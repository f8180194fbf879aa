# One fix in doubt silences a Mode A/C track

**Closed:** [the next sound fix clears the track](../what-the-gate-missed.md#how-long-a-mode-ac-track-stays-in-doubt). `LastingError.OneFixInDoubtDoesNotSilence…` The 40 runs below were not repeated.

Two centres with a machine of each paused lost a few updates in 2 of 12 runs of `small`, seed 13. The first guess was that receptions which were sent again came too late. In two repeats that lost a slot, none was over 121 ms late.
`wam solve` loses as many with no fault, at some values of `wam sim --start-ns`: 9 of 40 at 4445a999, and 2 of 40 at 5f900fd6. The values were 1800057580000000000 and steps of 127 ms.

**The cause.** All are of aircraft 60. A Mode S track gives a fix that is in doubt little weight. A Mode A/C track has taken the reply before it knows the fix, so `LastingError` adds a fifth of the doubt's variance.
One such fix took the track's error from 12 to 155 m, and 14 sound ones over 6 s brought it only to 51 m. A joined feed rightly does not fill for that, as it is doubt.

**Tried,** in a178348f: a fix can be no further off than its distance from the forecast, and three deviations of the track's own error. That leaves 1 of the 40, where two fixes in a row were in doubt, and the engine's and the pipeline's tests pass.
It narrows a margin of safety, so it waits for a run of `bench/odd_networks.py`.

The single slots of the two repeats were of other Mode A/C aircraft, and are missing from the preferred centre's own replay. They were not traced further.
