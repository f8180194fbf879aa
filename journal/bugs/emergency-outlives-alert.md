# 7700 was reported after its alert had ended

**Found by** an independent tester (a model): `audit/emergency_outlives_alert`.

**How it showed.** With no radar asking for the code, 26 of 26 reports said 7700 after the flight status had cleared.

**Cause.** Nothing but age or another code ended an emergency code.

**Fix.** It is null from the end of the alert until it is heard again.

**Test.** `ModeSClaims.AnEmergencyCodeEndsWithItsAlert`.

**Cost.** None that was measured.
