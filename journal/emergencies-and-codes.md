# Emergencies that came later than in 0.6.0

Both faults below were in 0.6.0 too. This release's changes only drew other cases of them.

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
