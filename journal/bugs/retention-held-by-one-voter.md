# One voter without old checkpoints stopped retention everywhere

**Found by** an independent tester (a model): `operator/retention_held_by_one_voter`.

**How it showed.** With n3's disk full, nothing more was deleted on any node, so one full disk would fill the others.

**Cause.** A voter proposes only floors at which it has a checkpoint, a full one keeps no new ones, and the lowest proposal won.

**Fix.** The floors are the highest that most voters propose. That is what two voters could already decide while the third was down.

**Test.** `Floors.RiseThoughOneVoterKeepsNoMoreCheckpoints`.

**Cost.** None. Each node still keeps eight ninths of the retention, whatever a cut says.
