# Simulating an ordinary day, and scoring it fairly

## Problem

Random routes never stand still, seldom come close and always tell the truth. The engine of 0.2.0 gave
no false report in 3.5 million on them, yet independent traffic with gliders, site monitors and failing
altitude encoders broke it. The earlier scenarios had to keep their bytes, so that old and new figures
compare.

## Choices in the simulator

Only the chosen option was built in each row; the others were rejected by argument.

| question | chosen | rejected, and why |
|---|---|---|
| Separation | Fly each flight ahead, book its place every 4 s, and draw again on a conflict. Flights then stay independent, so only their start is serial. | Resolving conflicts in flight couples all aircraft in every slice. Fixed timetables on airways separate nothing at crossings. |
| Close flying | Companions draw one route from a shared stream, shifted, and each adds a circle of its own. That one addition gives thermals, station-keeping and a hover's wobble. | Waypoints round a thermal: the steering cuts any corner within a turn's radius. |
| Garbling everywhere | A reply reaches up to 40 stations, and is decoded at the strongest 8 to 16. | Decoding at all 40 is `dense-radio`, which hands the solver better geometry. |
| False altitudes | The truth keeps the real altitude, and a further column has the claim. | With only the claim, a repeated lie looks right. With only the truth, the engine is blamed for errors that timing cannot expose. |

The look ahead uses steps of 1 s and not 0.1 s, so it keeps a margin of 900 m. An airport takes only as
many arrivals as separation allows, and the rest fly airways. The hubs of `ordinary-day` are therefore
real in size, and `three-corridors` remains the test of crowding.

On seed 1, 0.7% of Mode A/C receptions read 7777, the beacons' and site monitors' own included. Dense
real radio gives about 2%, so the channel is still kinder than the worst.

## What it showed

The engine of 0.2.0, on 60 s of `ordinary-day`:

| seed | Mode A/C delivered | wrong Mode A/C squawks | Mode A/C reports with a station that did not hear | reports of no aircraft |
|---|---|---|---|---|
| 11 | 91.9% | 2.1% | 3.1% | 127 |
| 12 | 92.1% | 2.0% | 3.3% | 202 |
| 13 | 94.5% | 2.0% | 3.3% | 206 |
| 14 | 94.1% | 2.0% | 2.7% | 226 |

On 50 s of `transponder-faults`, seed 1, it gave 158 second targets on Mode S aircraft, a 3-D p99.9 of
2,750 m, and the squawk in only 62% of the reports of an emergency.

## Close pairs in the scorer

Matching each target by itself can put both targets of a formation on the leader. Forcing a one-to-one
match would hide every real second target that has an unreported neighbour within 1 km. So sharing an
aircraft has a bounded cost, which rises in rounds to 60 m a report: the target with the better
alternative moves first, and none moves to an aircraft that plainly is not it.

Second targets counted in the same reports:

| seed | each target by itself | with the cost of sharing | and tracks on beacons kept apart |
|---|---|---|---|
| 11 | 10 | 8 | 0 |
| 12 | 5 | 5 | 0 |
| 13 | 14 | 14 | 0 |
| 14 | 22 | 21 | 2 |

I expected formations to be the main miscount, and they were 3 of 51. Nearly all the rest were tracks on
beacons that answer in Mode A/C, charged to whichever aircraft passed within 1 km. They are still false
reports, now of no aircraft, and they break `no_beacons`. The two left on seed 14 lay 103 and 145 m
from a passing aircraft. On 40 s of `corridor-all`, seed 2, the cost of sharing changed no figure.

The limit: a second target is missed if an unreported aircraft fits it within 60 m as well. Positions
alone cannot tell those two cases apart.
