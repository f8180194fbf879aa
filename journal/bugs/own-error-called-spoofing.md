# Our own error passed for spoofing

**Found by** a reading of the code. It was never seen in a run.

**Cause.** A station that ADS-B had once borne out stayed so until an edit. If its clock then went wrong unnoticed, ADS-B was blamed and the verdict stayed fit.

**Fix.** A station that ADS-B contradicts keeps that trust only while fixes of six stations test it in two places 20 km apart, which a spoofer of ADS-B cannot prevent. One place is not enough: the clocks that a moved beacon sets agree on a wrong position near it. Otherwise the verdict has `adsb_disagrees` within 12 s.

**Tests.** `Interfering.StationsThatAdsbContradictsAndNoFixTestsAreNoLongerTrusted` and `Interfering.SixStationsThatAgreeInOnePlaceOnly…`.

**Cost.** Where no six stations hear an aircraft, or all fly in one place, spoofing of most aircraft now degrades the verdict.
