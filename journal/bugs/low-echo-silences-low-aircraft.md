# An echo of low paths silences the aircraft that four stations hear (open)

**Found by** an independent tester (a model): `low_echo_silences_what_was_right`.

**Recipe.** From 50 s, one of seven stations hears all that is under 3° by a reflection. Ten low aircraft are heard by it and three others. In three worlds they get 422 to 505 of 1,800 reports, and 1,664 to 1,778 with no echo.
An earlier build gave over 1,000 in two of them, with none wrong. In the test's world the echo is there from the start, and half of all reports are lost.

**Cause.** The fit [finds the echo and its ceiling](../reflectors.md), and they stay silent. It is the cost of [trusting a correction only on paths that replies have tested](echo-of-low-paths.md), which ended long runs of wrong reports in other such worlds.

**Test.** `KnownBug.AnEchoOfLowPathsSilencesTheAircraftThatFourStationsHear`.
