# An aircraft whose Mode S two or three stations hear had no report (open in part)

**Found by** an independent tester (a model): `weak_mode_s_hides_an_aircraft`.

**How it showed.** Eight stations hear an aircraft's Mode A/C on a quiet channel, and three its Mode S. None of 378 due slots has a report. With one such station, or none, all have.

**Cause.** Two hyperbolas can cross twice, so the lane gives only a rumour. That withholds the Mode A/C track that matches it, so that one aircraft never has two names. Only a sighting lets a track report under the address.

**Fix.** A track that surely matches one rumour, and passes every test of a target of its own, fills that aircraft's slots. The script then has 377 of 378 slots, with two such stations or three.

**What failed.** Letting plots stand in with no Mode S report before them gave nothing, since there is no sighting.

**Still open.** A shared squawk such as 7000 is too little to be sure by, so that aircraft is withheld whenever the match is possible, and is otherwise a Mode A/C target. So is any in thick garbling, where phantoms lie on the same hyperbolas.

**Tests.** `BothModes.AnAircraftWhoseModeSReachesTooFewStations…`, which has 34 of 40 slots; `KnownBug.WeakModeSNamesNoAircraft…`.
