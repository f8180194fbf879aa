# Two parked aircraft got a sound station named for misstamping Mode A/C

**Found by** an independent tester (a model). 0.3.0 names no station for this.

**How it showed.** Two parked aircraft shared a squawk. One station heard only the one that no other station heard, and the verdict was `degraded` with `station_misstamps` in 2 of 6 skies.

**Cause.** Both answer each interrogation, the same time apart for as long as they stand. So the station missed the other's plot alike at every pass, and passes were counted as if independent.

**Fix.** A miss counts towards naming only if its plot is over 1.5 km from the first. Until one has, a different miss elsewhere takes the first one's place, so a parked pair cannot hide a true fault.
Of 60 new skies with parked or taxiing aircraft, 23 named a sound station before, and none does now. Which plots are dropped has not changed.

**Tests.** `ModeAcStamps.MissesInOnePlaceNameNoStation` and `NorDoMissesThatDifferFromPlaceToPlace`. `OneAircraftThatFliesOnNames...` holds the other side.

**Cost.** A station that does misstamp is named once an aircraft has flown 1.5 km: some 30 s later with one light aircraft. In 120 skies of five minutes, 85 were named before and 81 are now.
The other four had only a glider that circled in one place. Such a station is still not trusted.
