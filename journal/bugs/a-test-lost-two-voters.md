# A test of the loss of etcd's leader at times lost two voters

**Found by** `ThreeSites.WaitForNoElectionWhenEtcdsLeaderIsLost`, which saw 2 s of silence whenever a change gave it other draws: in 4 seeds of 72.

**Cause.** The test was wrong. It took its pause of 2 s from the catalogue of faults, where three in a hundred last a minute. The next leader's pause was then a second failure.

**Fix.** The test pauses for exactly 2 s. Its limit is the same.
