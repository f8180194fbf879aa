# A cable's delay was taken for a wide echo, which silenced aircraft

**Found by** an independent tester (a model): `station_on_a_slower_link_is_never_tested`, after commit 79d529ab.

**Seen.** One of six stations stamps aircraft 500 ns late. Aircraft that only it and three others heard got no reports, in four worlds of six.

**Cause.** Once a reflector's edges were fitted, an echo could widen until it covered every reply, up to 358°. It kept the prior of a narrow one, and so tied with the delay. An echo stays in doubt, and a delay does not.

**Fix.** A late echo's prior falls by a factor of e for each 30° beyond the first.

**Result.** The six worlds give 9,978 reports for 8,136, and no aircraft is silent. 100 draws of `bench/odd_networks.py --focus echo --seed 21100001` deliver 92.1% as before, with 4 wrong reports for 3.

**Tried.** Lifting the doubt in all directions while a delay is as likely gave only 8,658, since the edges stay in doubt too.

**Test.** `LastingFaults.ACableIsNotTakenForAnEchoThatSilencesAircraftWithFourStations`.
