# Due reports of close Mode A/C aircraft are missing (open)

**Found by** `bench/accuracy.py` (N26).

**How it showed.** 94% are delivered on an ordinary day, and 76% in `formations`.

**Cause.** Close aircraft garble each other's replies, and a doubtful track is withheld.

**State.** No fix was tried. [Probation](false-mode-ac-targets.md) takes 1.6 to 1.8 points more, and removes a quarter of the id changes.

**Test.** `KnownBug.AnAircraftBesideAnotherMissesDueReports`.
