# An advisory between two threats was dropped

**Found by** an independent tester (a model): `advisory_between_two_threats_is_dropped`.

**How it showed.** An advisory to pass above one threat and below another, with no correction, was in none of 19 reports.

**Cause.** Its active advisory field is all zeros, which was taken for no advisory. That is so only if the bit for several threats is clear.

**Fix.** The test for zeros is deleted. It costs nothing.

**Test.** `Advisory.IsReadInTheFormatThatItNames`, which failed with that case added.
