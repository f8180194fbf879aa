# An emergency that only Mode A replies carried was never shown

**Found by** an independent tester (a model): `emergency_in_mode_a_is_never_shown`.

**How it showed.** An aircraft squawked 7700 to three Mode A/C radars, and none of 160 reports showed it. It had a Mode S transponder that no radar asked in Mode S, or a portable ADS-B set.

**Cause.** The tiles put those replies down to the address, and no code that was read in Mode A reached a Mode S report.

**Fix.** A tile tells the publisher of an emergency code that such replies carry for 4 s, with no other code but the aircraft's level, while no radar asks its squawk in Mode S. Any other code ends it.

**What failed.** At first two passes were enough, and only the squawk from Mode S spoke against them. Another tester showed a neighbour's 7700 on 79 of 98 reports of an aircraft 1,000 ft below (`emergency_lands_on_a_mode_s_neighbour`).

**Tests.** `BothModes.AnEmergencyThatOnlyModeARepliesCarry…`, which failed before, `BothModes.AWingmansEmergency…` and `BothModes.AWingmansEmergencyIsNotGivenToOne…`.

**Still open.** In one of that script's two worlds of an aircraft that overtakes 30 m above, one report of 99 has its emergency.

**Cost.** The code shows 4 to 12 s late, or up to 17 s after the last Mode S radar. An aircraft that also answers Mode 2 gives the input of two at one place, so its squawk is null (`mode_2_cancels_an_emergency`, `KnownBug.AModeSAircraftsEmergencyInModeA…`). Other new squawks in Mode A are still not taken, since half of them read as altitudes: they only [withdraw the last from Mode S](cancelled-emergency-came-back.md).
