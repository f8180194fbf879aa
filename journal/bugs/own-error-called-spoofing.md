# Our own error passed for spoofing

**Found by** a reading of the code. It was never seen in a run.

**Cause.** A station that ADS-B had once borne out stayed so until an edit. If its clock then went wrong unnoticed, ADS-B was blamed and the verdict stayed fit.

**Fix.** A station that ADS-B contradicts keeps that trust only while a fix of six stations tests it, which a spoofer of ADS-B cannot prevent. Otherwise the verdict has `adsb_disagrees` within 12 s.

**Test.** `Interfering.StationsThatAdsbContradictsAndNoFixTestsAreNoLongerTrusted`.

**Cost.** Where no six stations hear an aircraft, spoofing of most aircraft now degrades the verdict.

**What is left.** An error on which six stations agree is still called spoofing. Degrading for all false ADS-B would close that, and let any spoofer degrade the service.
