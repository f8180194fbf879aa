# A node that began on an archive put a lasting hole in the backup

**Found by** an independent tester (a model): `seeded_node_makes_a_hole_in_the_backup`.

**How it showed.** A run in that node's first seconds said that 39,000 of 53,000 receptions had expired, though the other folders had them. No later run added them.

**Cause.** A node's floor is either what has expired or where its archive began. Readers took the highest of any folder for the first.

**Fix.** The floor of such a node counts only if no other folder holds more. If it is above the floor of the newest cut, no stretch of an archive is begun from it.

**Cost.** A run on that folder alone fails until the node has fetched its past.

**Test.** `MissedRetention.ANodeThatBeganOnALaterArchiveMakesNoHole`.
