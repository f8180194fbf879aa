# A gap in the alert blanked 7700

**Found by** an independent tester (a model): `ident_hides_emergency_code`. It came with [ending a code with its alert](emergency-outlives-alert.md).

**How it showed.** After ident in an emergency, reports lacked 7700 for 35 to 50 s, though ADS-B repeated it.

**Cause.** Only the last reply's age was compared with the end of the alert.

**Fix.** A broadcast of the same emergency code since then upholds it.

**Test.** `ModeSClaims.AnEmergencyCodeThatIsStillBroadcastOutlastsAGapInItsAlert`.

**Cost.** None.
