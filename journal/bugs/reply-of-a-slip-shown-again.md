# A Mode A/C reply that a slip has shown can come again from a backlog (open)

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, in one of the 10,000 seeds from 400001.

**Recipe.** Run it with `WAM_JOINING_SEEDS=1 WAM_JOINING_FIRST_SEED=407484`. A survivor's slip of 969 m is being shown when the other centre's line returns with its backlog. Two replies are then shown again, at their right places and under new ids.

**Cause.** Not traced. `Joiner::may_repeat` is meant to hold them back.

**Test.** `KnownBug.AReplyThatASlipHasShownCanComeAgainFromABacklog`.
