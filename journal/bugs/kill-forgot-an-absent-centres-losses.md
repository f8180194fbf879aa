# A kill made an agent forget what it had dropped for an absent centre

**Found by** `SpoolBySeed`, in two of 2,000 new seeds.

**How it showed.** A full spool had dropped 22,000 receptions for a centre. After a kill, the next agent was given only the other centre, and its count for the first began at zero.

**Cause.** The next agent found `for-two-centres` without its names, as a kill leaves it while it is rewritten. So the absent centre had no name, and the [noted losses](kill-forgets-an-overflow.md) under its name went to no account.

**Fix.** An absent centre with no name takes over the noted losses of every centre that is not given.

**Cost.** None.

**Test.** `SpoolAfterAKill.KeepsTheLossesOfAnAbsentCentreWhoseNameWasTorn`, which runs both seeds.
