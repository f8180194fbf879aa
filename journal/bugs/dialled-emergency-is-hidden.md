# An emergency that was dialled a click at a time was null for a minute (one case open)

**Found by** an independent tester (a model): `dialled_emergency_is_hidden`. 0.5.0 did not have it.

**How it showed.** A lone Mode A/C aircraft went from 7000 to 7700 by way of 7100 to 7600. At a click a second, 17 of 24 had no squawk for 60 s.

**Cause.** [The rule against sums](emergency-stays-on-the-wingman.md) added up all the codes of the last minute, and 7300 and 7400 make 7700.

**Fix.** Parts are added together only if they have come since the pass in which the emergency code began, or from another target. One earlier code at a time may join them. Now 0 of 24 are hidden, at clicks of 0.5 to 2 s.

**Test.** `CloseAircraft.TheCodesThatAKnobPassesOnItsWayToAnEmergencyAreNotTakenForItsParts`.

**Cost.** In 150 worlds of close pairs whose squawks add up to an emergency code, 72 of 6,760 reports show it, where 70 did.

**Still open.** A change from 7000 to 7700 beside a wingman on 4700 is null for up to 62 s, since the two made that sum before (`old_squawk_and_wingman_hide_an_emergency`, `KnownBug.AnEmergencyIsNullForAMinute…`).

**What failed.** Forgetting a part after 20 s under two radars showed that code in 8 to 23 s. But pairs that closed up and no longer answered alone then showed a false 7500 in 268 of 310 reports (`formation_gives_a_false_hijack`).
It was undone, and `CloseAircraft.TwoSquawksThatAddUpToAnEmergencyShowNoneLongAfter…` guards that.
