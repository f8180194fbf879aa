# Airliners far outside a sound network keep its verdict degraded (open)

**Found by** an independent tester (a model): `far_aircraft_degrade_a_sound_network`. 0.5.0 has it too.

**Recipe.** Twenty stations with no fault, and 24 aircraft, of which four cruise 30 to 300 km outside the map. In eight seeds the verdict is degraded for 10 to 161 s of 180, with `aircraft_unreported`, `station_in_doubt` or `beacon_in_doubt`.
It names sound sites. Three real nodes sent CAT019 degraded in 59 s of 80.

**Cause.** `is_out_of_view()` in `judge.cc` goes by the kind of refusal alone. A far aircraft is also withheld as `off_track` or `site_in_doubt`, which count as owed wherever it is.

**Tried.** The judge kept each aircraft's last sighting. It excused those two refusals if that lay outside the stations, and over 40 km from the nearest. No report changed, and the eight seeds fell to 7 s at most.
But a real fault also shows first on far aircraft, where geometry magnifies it.

| far aircraft are excused | draws of `bench/odd_networks.py`, cut to 180 s |
|---|---|
| Always | In 5104 a beacon is misplaced by 2.5 km. It was named for 142 s, and now never, and the verdict was fit. |
| While they are at most a quarter of those in view | In 2001100060 a station moves. It was named for 69 s, and now never, and the verdict was fit. In 320 draws from 5001 and 2001100001, faulty sites lost 17% of their mentions, and sound ones only 15%. |

A false "fit" is worse than a false alarm, so neither was kept. Not tried: to excuse a doubt only if no evidence tells for its fault. `Withheld` does not say that.

**Test.** `KnownBug.AirlinersFarOutsideASoundNetworkDegradeItsVerdict`.
