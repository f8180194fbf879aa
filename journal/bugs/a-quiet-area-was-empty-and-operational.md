# A quiet area was empty and operational

**Found by** an independent tester (a model): `quiet_area_is_empty_and_operational`. An area's two aircraft were withheld while 20 flew elsewhere, and its CAT019 said operational.

**Cause.** Disputed stations counted as blind only once three aircraft, or a tenth of the whole network's, were withheld.

**Fix.** They count as soon as one is.

**Test.** `ChoiceOfCentre.AnAreaWhoseOnlyAircraftIsWithheldIsUnfit`.
