# An echo of low paths can be blamed on a station's neighbours

**Found by** flying more worlds after [the fix for untested paths](echo-of-low-paths.md).

**Recipe.** One of six `beacon` stations hears all under 3° 900 ns late, its beacon too, under four aircraft. One of 120 such worlds has 28 wrong reports, up to 380 m off.
Two of about 70 worlds of 120 stations had 6 and 10 in a row, up to 323 m off, until a second aircraft showed the echo.

**Cause.** The station's clock has the echo, so the few aircraft that it hears directly seem early. Faults of one or two neighbours explain that better than any one arc of its own, since no fault in the fit goes by elevation.
The gate then doubts the true station too little, or by too small a size.

**Tried.** Four times the prior of a strong echo changed nothing.

**Fix.** [A reflector with a ceiling](../reflectors.md) is one more fault of the fit.

**Test.** `LastingFaults.AnEchoOfLowPathsUnderFewAircraftIsNotBlamedOnNeighbours`.
