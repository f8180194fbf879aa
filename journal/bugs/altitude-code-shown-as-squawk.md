# A Mode C code that lacked a pulse was shown as the squawk

**Found by** an independent tester (a model): `field/altitude_code_shown_as_squawk`.

**How it showed.** With a broken encoder wire, 4200 or 4300 stood for 4321 in 16 of 75 reports.

**Cause.** An illegal code had no chance of being a Mode C reply, so a part of the squawk was taken for the true one.

**Fix.** A code that is one pulse short of a likely altitude may be that altitude.

**Test.** `CodeFilterTest.AnAltitudeThatLacksAPulseIsNotTheSquawk`.

**Cost.** 0.12 point of Mode A/C reports and squawks in `ordinary-day`, and none in `bad-weather`, on one seed each.

**Tried.** Allowing it also where the supposed squawk could itself be the altitude cost 1 to 2 points of squawks.
