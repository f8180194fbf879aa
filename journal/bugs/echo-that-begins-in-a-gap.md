# An echo that begins while a track has no sound fix is followed (open)

**Found by** an independent tester (a model): `echo_that_begins_is_still_followed`.

**Recipe.** From 50 s, one of seven stations hears the paths under 3° in a sector of 17° late by 150 to 350 m. Low aircraft are heard by it and three others.

**Seen.** In about 5 worlds of 12, an aircraft has no report for 25 to 115 s, and then up to 132 wrong ones in a row, up to 1 km off.

**Likely cause.** While its fixes can test the station they misfit, and are refused. The fit adopts no echo for so few low replies among high ones that deny it, since none of its faults goes by elevation.
Once the aircraft's place takes the echo up, its last course is too old for [the watch on leaps](echo-that-begins-behind-a-bursty-link.md). This was not traced, and no fix was tried.

**Test.** `KnownBug.AnEchoThatBeginsInAGapOfFixesIsFollowed` has the gap, without the fit.
