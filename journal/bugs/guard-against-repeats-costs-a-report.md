# The guard against repeats of a slip can cost a Mode A/C report (open)

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, in seed 901269.

**Recipe.** A centre with a slip of 1.8 km regains its stations, and 200 ms later the right centre's line returns with its backlog. One Mode A/C aircraft has no report in that slot, though the right centre's came in time.

**Cause.** While the sites differ, nothing pairs Mode A/C targets. So [the guard](reply-of-a-slip-shown-again.md) goes by station, and withholds every reply that is older than the last that the other centre showed there. That centre had not yet shown this aircraft.

**Not taken.** A narrower guard, which would risk showing a reply twice to save one report.

**Test.** `KnownBug.TheGuardAgainstRepeatsOfASlipCanCostAModeAcReport`.
