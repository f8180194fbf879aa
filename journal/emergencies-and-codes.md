# Emergencies and codes that came later than in 0.6.0

The rules behind these were in 0.6.0 too. Other changes to the engine drew other cases of them.

## A Mode S aircraft's emergency in Mode A

**Problem.** Two of 516 emergencies of Mode S aircraft came a slot of 5 s later than in 0.6.0. Both were en route, and no radar had yet asked for the squawk in Mode S.
Such a code must come in Mode A for 4 s. But a reply counted only if the aircraft had been sighted in the second before, as a reply must that fills a slot.
En route a lane places an aircraft every 2.1 to 2.4 s. So over half of the replies were dropped, and which ones hung on the phase of the lane's fixes.

**Choice.** For its code, a reply counts until the sighting is late, at 3.5 s. Replies that contradict the code count as long. Filling a slot needs what it did.
Both emergencies now come in 0.6.0's slot. Under one radar of 4.3 s, at ten phases, the first report after the second pass has the code in ten, for one.

## An emergency beside a wingman

**Problem.** With [the new lanes](ears.md), 3 of the 14 skies of `AnEmergencyIsShownThoughAWingmanAddsPulsesToIt` failed. Two aircraft 100 to 150 m apart answer together eight times in ten.
Those sums make a track between them, which is the one that is reported. The lone replies make a second track, which is seldom reported.

| cause | change |
|---|---|
| The first track gave the emergency up for good once any reported track took a lone reply with it. That might be the wingman's, or one that is reported once in 10 s. | It keeps the code while its commonest Mode A reply is the sum, and the wingman's squawk has come alone. |
| The first track jumped to the wingman's lone reply, and reported that place with the emergency. | Another reply of the tick is reported instead, or else the code is left out. |

In 1,400 skies, 20 to 150 m apart:

| | skies that show it in under 14 reports | reports of it 100 m off or more | reports of it |
|---|---|---|---|
| before | 82 | 36 | 32,638 |
| with the first change | 51 | 35 | 33,272 |
| and leaving the code out | 53 | 21 | 32,883 |
| and preferring another reply | 53 | 21 | 33,215 |

The 14 skies were the ones traced, and now pass with their old limits. One sky in twenty would still fail them, so a change in the plots can break that test again.
I did not trace the rest. A wingman's lone Mode C reply at the same level cannot be told by its code.

## Codes that fragments withheld

**Problem.** In dense radio, up to 4.8 points fewer Mode A/C reports had a squawk or an altitude than in 0.6.0. A temporary log gave the rule that withheld each code, and was laid beside the truth.
On `rare-aircraft`, seed 7, signs of a wingman withheld 2,313 squawks and 1,629 altitudes. Nine of them were wrong, and nine in ten had no aircraft within 300 m.

Those signs were *fragments*. Of 40 stations, five to eight read a reply alike with another aircraft's pulses, and their lane makes a plot of that code. A track took it for a clean reading: a sum with a wingman, a step and a step back, or a stranger's squawk.
One such 7700 was published for an aircraft on 7000. The rules were in 0.6.0 too. I did not find why they fired more often since.

**Choice.** In thick clutter, a plot that its lane is not certain of shows no wingman and no emergency, while a part of its code has been read four times as often. The code filter still gets it.

| Mode A/C reports after 10 s, seed 7, % | `dense-radio`: a squawk | an altitude | `rare-aircraft`: a squawk | an altitude |
|---|---|---|---|---|
| 0.6.0 | 83.8 | 81.0 | 76.8 | 78.4 |
| before | 80.4 | 78.0 | 74.5 | 77.0 |
| while a part has been read at all | 83.9 | 83.1 | 82.4 | 84.9 |
| that, and a search's replies too | 84.3 | 83.2 | 82.8 | 85.4 |
| plots, while a part is twice as common | 83.7 | 82.3 | 82.2 | 84.1 |
| **four times** | 83.4 | 81.9 | 81.6 | 83.7 |

The first form gave two wrong squawks, for a pair 25 m apart in dense radio. The last gave no wrong code in that world, nor in ten new ones of 50 s with 120 aircraft in formation and 57,000 Mode A/C reports.
There it gives 6% more squawks and 7% more altitudes in dense radio, and under 1% where 7 to 14 stations hear. The rule for emergencies came after those runs.

What remains on `rare-aircraft`: 6% of altitudes are not safe to 200 ft, 4% of squawks have a sum that came at nine stations or often, and 3% each are under 0.998 or on probation.

Seed 54001 showed the loss, and steered none of this. The later figures are of the whole engine at 4a1a20ed.

| | 0.6.0 | at 29fee279 | now |
|---|---|---|---|
| `dense-radio`: with a squawk; an altitude, % | 84.7; 82.9 | 80.0; 78.1 | 85.3; 85.1 |
| `rare-aircraft`: with an altitude, % | 81.2 | 79.6 | 85.1 |
| a newcomer's wait for both codes, s | 8.2 | 9.7 | 8.2 |
| a Mode A/C emergency's wait, s | 12.8 | | 10.5 |

It has no wrong code. `three-corridors`, `nation-attacked` and `free-running` had lost up to a point, and were not run again.
In six worlds with 94 Mode A/C emergencies, one came 1 to 3 s later than before these changes, and three sooner. None of their 137 Mode S emergencies is a second later than in 0.6.0.
