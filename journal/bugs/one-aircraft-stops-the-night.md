# One passing aircraft stopped a sound network for the night

**Found by** an independent tester (a model): `one_passer_by_silences_the_night`.

**How it showed.** A Mode S aircraft with a false altitude, or past a reflector, crossed five or six stations. There was no report until another came, though Mode A/C traffic flew.

**Cause.** One aircraft can contradict a cell, here at odds of only 7 to 55 to one, and only a new Mode S reply made the study look again.

**Fix.** A contradiction by one aircraft lapses after a minute, and 15 s more for each unit of the logarithm of its odds.

**Test.** `IndependentSources.WhatOneAircraftsEchoesSuggestLapsesAfterItHasGone`.

**Cost.** The tester's six cases are still silent for 1.5 to 2.5 minutes. A real fault that one aircraft has shown weakly is followed again after that, until the next is sampled.
