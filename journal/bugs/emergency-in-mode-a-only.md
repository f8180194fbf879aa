# An emergency that only Mode A replies carried was never shown

**Found by** an independent tester (a model): `emergency_in_mode_a_is_never_shown`.

**How it showed.** An aircraft squawked 7700 to three Mode A/C radars, and none of 160 reports showed it. It had a Mode S transponder that no radar asked in Mode S, or a portable ADS-B set.

**Cause.** The tiles put those replies down to the address, and no code that was read in Mode A reached a Mode S report.

**Fix.** A tile tells the publisher of an emergency code that such replies carry in two passes, with none of the aircraft's own squawk between them. A squawk that has just come in Mode S goes first.

**Tests.** `BothModes.AnEmergencyThatOnlyModeARepliesCarry…`, which failed before, and `BothModes.AWingmansEmergency…`.

**Cost.** The code lingers for up to 13 s after it ends, marked stale. Other new squawks in Mode A are still not taken, since half of them read as altitudes: the last from Mode S stays, marked stale, until it expires.
