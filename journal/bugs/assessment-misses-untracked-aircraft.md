# An assessment misses Mode A/C aircraft that had no track (open)

**How it shows.** On `ordinary-day`, `wam assess` gives a delivered share 0.4 to 0.8 point over the scorer's, where half a point was the aim.

**Cause.** It solves no reply, and seeks Mode A/C replies only around a target's reports. [The figures](../assessment.md#seven-new-seeds) say what was tried.

**Mended in part.** The verdict now counts such aircraft where they are many, and no measure of updates is `within` unless it would be so with those missed
(`Assess.UpdatesAreNotWithinWhileTheVerdictKnew…`). The delivered share is still too high, and a wingman with no track is still in no figure.

**Recipe.** Run `ordinary-day` on seed 27101 for 60 s through a cluster, and compare `wam assess` with `wam score`.

**Test.** `KnownBug.ModeAcAircraftThatHadNoTrackAreMissingFromAnAssessment`.
