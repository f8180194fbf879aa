# A joined feed paired the wrong two Mode A/C aircraft of a stack

**Found by** an independent tester (a model): `stacked_aircraft_swap_in_joined_feed`.

**How it showed.** Aircraft flew 1,000 ft apart. One centre had only the upper, and the other found the lower first. The id passed between them, and replies were shown under two ids.

**Cause.** A place alone gave the odds for a pair, on a first report with no codes. Other codes later cost less than the place earned, so the pair lasted.

**Fix.** A pair needs a level or a squawk in common, and no code at odds. Levels over 400 ft apart part it. Other squawks do not, since one centre may take up a new one first, but they free it for a partner that has the same.

**Cost.** [Targets with no codes](codeless-target-lost-at-a-change-of-centre.md) needed another rule.

**Test.** `Joining.AnIdStaysWithItsAircraftOfAStack`.
