# The parts of a surveyed angle were subtracted, or joined

**Found by** an independent tester (a model): `provider5/typographic_dashes_subtract_minutes`, and by hand.

**How it showed.** `36–04–02.3N` with a word processor's dashes was 29.7°. `1 36.205 W` with a no-break space, and `00136.205W`, were both 136.205° west. Nothing was said.

**Cause.** GeographicLib reads sums, and passes over many kinds of space. Our guard was a list of three signs, and the library knows more.

**Fix.** Typographic dashes and spaces count as plain ones. The list is gone: the library's result must equal the numbers that are written, or the angle is refused. So are degrees of over three digits, which could be read in several ways.

**Cost.** Decimal degrees that are padded to four digits, and seconds with no minutes before them, are now refused.

**Tests.** `NetworkCsv.TypographicDashesAndSpacesPartAnAngleAsPlainOnesDo` and `AnAngleWhosePartsAreInDoubtIsRefused`.
