# `wam prepare-upgrade` failed once the new release had started

**Found by** an independent tester (a model): `late_prepare_upgrade_fails`.

**How it showed.** The guide's remedy for a leap always exited with 2 after an upgrade from 0.5.0, and published reports stayed unstored.

**Cause.** The old program was given the upgraded folders, whose settings and newest cuts are in a version that it refuses.

**Fix.** It gets temporary folders that end with its own last tick: links to the blocks and checkpoints, and the newest cuts in its own version. That costs nothing lasting.

**Test.** `PrepareUpgrade.GivesTheOldProgramNoCutInALaterFormat`. The script passes with the real 0.5.0. `DoesNotRelyOnACopy…` now checks the head of what the program was given, and not its path.
