# Airliners far outside a sound network kept its verdict degraded (reduced)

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

A false "fit" is worse than a false alarm, so neither was kept.

**Fix.** `Withheld` now carries the track's place, and the chance of the fault that it was withheld for. Outside [the service area](../../docs/verdict.md#reasons), only a fault whose odds the evidence has raised counts.

| seconds degraded, of 180 each | the eight sound seeds | 5104 | 2001100060 |
|---|---|---|---|
| 0.6.0 | 371 | 170 | 77 |
| Far aircraft are always excused | 32 | 4 | 5 |
| Unless the fault's chance is above its prior | 287 | 76 | 73 |
| Unless it is above 0.1 | 173 | 4 | 68 |
| Unless it is above its prior, and is no echo or glitch (chosen) | 85 | 75 | 73 |

The guess was that a sound network gives evidence of no fault. It does: its stations have faint standing echoes, which the fit is sure of, and which matter only at long range. And any reply may have a glitch. Neither says anything of nearer aircraft.
The coverage predictor was not used for the area. It asks only whether a fix is sharp enough, which these aircraft's are, and it takes 31 landscapes for each place.

**Still open.** Three of the eight seeds are still degraded for 18 to 25 s. A sound beacon is named there for 12 to 18 s, and in a fourth for 6 s, with chances of 0.02 to 0.1. That is as much evidence as draw 5104 gives, so no threshold parts them.
Of 14 further seeds, seven name a beacon, and three a station. Which is named turns on the last digits: seed 2 went from a beacon to a station with a change to the first second's clocks, so the test has seed 14 in its place.

**Tried since.** In sound runs a fault is blamed for only two to four slots, so one that is under evens was to count only from its fourth slot in 90 s. Sixteen sound seeds fell from 236 s degraded to 80.
But in 80 odd networks with traffic outside (`--built outside --seed 3200570000`, 120 s), faulty networks lost 24% of their mentions of a site in doubt and sound ones 8%. In three with a faulty beacon, none was named any more. It was not kept.

**Tests.** `Verdict.AirlinersFarOutsideASoundNetworkLeaveItFit`, `Judging.AircraftFarOutsideCountOnly…`, and `KnownBug.AirlinersFarOutsideANetworkCanPutASoundBeaconInDoubt`.
