# An assessment misses Mode A/C aircraft that had no track (open)

**How it shows.** On `ordinary-day`, `wam assess` gives a delivered share 0.4 to 0.8 point over the scorer's, where half a point was the aim.

**Cause.** It solves no reply, and seeks Mode A/C replies only around a target's reports. [The figures](../assessment.md#seven-new-seeds) say what was tried.

**Mended in part.** The verdict now counts such aircraft where they are many, and no measure of updates is `within` unless it would be so with those missed
(`Assess.UpdatesAreNotWithinWhileTheVerdictKnew…`). The delivered share is still too high, and a wingman with no track is still in no figure.

Under 30 aircraft, four more in formation gave a scored share of 94.9% and an assessed one of 99.3%, with `update_pct` called `within`. With six times as many in formation it was 77.6 and 85.4%.

**What else was tried.** To allow for 6% more Mode A/C traffic is no bound, since a small sky can hide a far larger share. A null code does not show a hidden wingman: a volume had 8 such seconds with
formations, and 8 without. To count a hidden wingman for every Mode A/C target is safe, but no volume with over 3% of them could ever pass. So that was not done.

**Recipe.** Run `ordinary-day` on seed 27101 for 60 s through a cluster, and compare `wam assess` with `wam score`. Or add `in_formation = 4` under `[special_traffic]` to the sky of `assessment_test.cc`.

**Tests.** `KnownBug.ModeAcAircraftThatHadNoTrackAreMissingFromAnAssessment` and `KnownBug.AnAssessmentPassesUpdatesThatAnUntrackedAircraftSpoils`.
