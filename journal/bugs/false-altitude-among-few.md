# A false altitude moved an aircraft that few stations heard

**Found by** an independent tester (a model), [with four stations](false-altitude-among-four.md).

**How it showed.** Of 2,400 random flights under four to seven stations, four in five had an encoder that was 300 to 3,000 m off. They gave 344 reports over 150 m off, and up to 1.6 km.

**Cause.** The gate weighed a false altitude only for Mode S and four stations. It went by the slopes at the false height, which near the stations' level say nothing of the true one.

**Fix.** Every fix by an altitude and up to seven stations is weighed for errors of 300, 1,000 and 5,000 m, each by the exact change in every range. A Mode A/C track is withheld while most of its fixes are so doubted, since noise lets some through.
Of 400 flights of each kind under five or six stations, none now has a wrong report, where twelve had 86.

**Cost.** Sound Mode S flights under four to six random stations lose 3% of their reports, and `peak` 0.03 point. A lone aircraft loses all while its stations could not show such an error.

**What failed.** Widening the fault's size in place of the exact ranges gained nothing.

**Test.** `FalseAltitude.MovesNoAircraftThatFewStationsHear`.
