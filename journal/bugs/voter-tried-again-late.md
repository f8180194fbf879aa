# After a brief trouble, two voters shared a zone for a minute

**Found by** the simulation, at seed 912735 of 0979248.

**How it showed.** A wiped voter could not join etcd while it was cut off from another, and its vote passed to a node in a zone that had one. The all-clear was rightly withheld, but for a minute after the cut had healed.

**Cause.** A node that could not use its vote rested for 60 s.

**Fix.** The first rest is 15 s.

**Test.** `Succession.AVoterThatCouldNotJoinIsSoonTriedAgain`.

**Cost.** One more try for a node whose etcd stays broken.
