# A misplaced beacon was shown as a Mode A/C target

**Found by.** An independent tester (a model): `engine/misplaced_beacon_as_a_target`.

**Cause.** A track was compared with the beacon's survey only.

**Fix.** It is also compared with where calibration finds the beacon. That takes some seconds, so a track that stands still within
5 km and squawks 7777, the code of fixed test transponders, is withheld from the start.

**Tests.** `BeaconReplies.MakeNoTargetThoughTheSurveyIsWrong`.

**Cost.** A parked aircraft that squawks 7777 there is not shown. A misplaced beacon with another code is shown until calibration
has found it.
