# A chance register replaced the broadcast callsign

**Found by** an independent tester (a model): `field/callsigns_disagree`.

**How it showed.** A Comm-B reply that happened to read as letters was the callsign in 3 of 49 reports.

**Cause.** Any change overruled what was heard before it, whatever its source.

**Fix.** A register replaces a broadcast callsign only when it has been repeated for 13 s with no broadcast. Each source is renewed by its own age.

**Test.** `ModeSClaims.ARegisterReplacesTheBroadcastCallsignOnlyOnceThatHasStopped`.

**Cost.** A new callsign waits for its broadcast, or for 13 s if ADS-B has stopped.
