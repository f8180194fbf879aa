# An aircraft whose Mode S two or three stations hear has no report (open)

**Found by** an independent tester (a model): `weak_mode_s_hides_an_aircraft`.

**How it shows.** Eight stations hear an aircraft's Mode A/C on a quiet channel, and three its Mode S. None of 378 due slots has a report. With one such station, or none, all have.

**Cause.** Two hyperbolas can cross twice, so the lane gives only a rumour. That withholds the Mode A/C track that matches it, so that one aircraft never has two names. Only a sighting lets a track report under the address.

**What failed.** Letting plots stand in with no Mode S report before them gave nothing, since there is no sighting.

Letting a track that matches one rumour fill that aircraft's slots gave 377 of the 378, and was undone. Another tester showed that the id then flipped between the address and a Mode A/C number, 240 times an hour
(`weak_mode_s_flips_its_id`). And where aircraft share a listening squawk, one that crossed the hyperbola took the address, 23 km from its owner (`address_lands_on_another_aircraft`).
A fix must keep the pairing over time, and let all tracks compete for a rumour.

**Test.** `KnownBug.AnAircraftWhoseModeSOnlyThreeStationsHear…`.
