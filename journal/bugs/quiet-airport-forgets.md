# A quiet airport's misplaced station was cleared with no evidence

**Found by** an independent tester (a model): `sky5/quiet_airport_forgets_its_misplaced_station`.

**Seen.** A station that was 1 km off lost its verdict and its correction after 30 quiet minutes, if an aircraft flew anywhere else in its region.

**Cause.** The 120 replies that stay for good were the region's last, and not each station's.

**Fix.** An old reply stays until each of its stations has 120 newer ones. Those under 30 minutes old count twice, since thinning leaves a busy station of a large region little more than that.

**Still open.** After the quiet spell, two aircraft that only four stations hear get 185 of 720 reports, as in the script's control. The gate allows for a site that has crept meanwhile.

**Test.** `QuietAirport.ItsMisplacedStationStaysCorrectedWhileAnotherAirportHasTraffic`.
