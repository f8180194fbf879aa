# Emptied voters forgot their bundles' word of an earlier history

**Found by** an independent tester (a model): `voters_restart_before_founding`.

**How it showed.** Each emptied voter stored the first settings of a node that had kept running, and restarted before history began. `seq` then counted from 1 again.

**Cause.** The word was read from the newest settings at the start, and stored ones outrank the bundle's.

**Fix.** It is read from the bundle too. That costs nothing.

**Test.** `PutBack.NorDoTheyOnceTheyAreStored`.
