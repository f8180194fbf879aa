# An assessment misses Mode A/C aircraft that had no track

**Open.**

**How it shows.** On `ordinary-day`, `wam assess` gives a delivered share 0.4 to 0.8 point over the scorer's, where half a point was the aim.

**Cause.** It solves no reply, and seeks Mode A/C replies only around a target's reports. [The figures](../assessment.md#seven-new-seeds) say what was tried.

**Test.** `KnownBug.ModeAcAircraftThatHadNoTrackAreMissingFromAnAssessment`.
