# Due reports of close Mode A/C aircraft are missing (open)

**Found by** `bench/accuracy.py` (N26).

**How it showed.** 94% are delivered on an ordinary day, and 76% in `formations`.

**Cause.** Close aircraft garble each other's replies, and a doubtful track is withheld.

On three ordinary days, most of the aircraft that missed many reports stood or flew within 200 m of another, or were site monitors that are withheld on purpose.

**Tried.** A withheld report used to cost a whole slot of 5 s en route. Tiles now report each second, and the publisher takes the first report of a slot that passes. That gave 0.5 point on the ordinary day
and 0.7 in `formations`, and took the first report's p95 from 11 s to 6 s on the median of four ordinary days. Without probation, delivery would be about 1 point higher in both.
The rules against [second targets](false-mode-ac-targets.md) take more than that gain in `formations`, and are kept, since a wrong report is worse than none.

**Test.** `KnownBug.AnAircraftBesideAnotherMissesDueReports`.
