# CAT020's place in the plane leapt whenever the height was null

**Found by** an independent tester (a model): `plane_position_leaps_without_a_height`.

**How it showed.** Airliners at 11 km, 280 km from the reference point, leapt by up to 641 m in I020/042. It needs no fault.

**Cause.** A report with no height was projected from the ellipsoid.

**Fix.** It is projected from its flight level, which the display has too. **Cost.** None.

**What remains.** A report with neither is still projected from the ellipsoid, as the manual now says. That was 3 of the 44 records.

**Not taken.** Projecting every report from the ellipsoid. It would move all airliners on displays that follow the manual.

**Test.** `Asterix.ThePlaceInThePlaneDoesNotLeapWhenTheHeightIsNull`.
