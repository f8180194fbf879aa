# A Mode A/C aircraft's new squawk took a minute or more to show

**Found by** an independent tester (a model): 48 s, where 0.3.0 took 16.

**How it showed.** The old squawk was withdrawn at the first reply with the new one, and the squawk then stayed null. Under one radar of 12 s, a lone aircraft that went
from 7000 to 7124 could also have no report for two minutes, and lose its id. 0.3.0 has that too.

**Cause and fix.**

| cause | fix | test |
|---|---|---|
| The track counted each reply with the new code as garbled, or as a stranger's. That made a wingman likely, who then explained the next reply. | A run of one unexpected code counts only once another code ends it. This replaces the exception for emergency codes. | `ModeAc.ANewSquawkThatOnlyAddsPulsesIsShownByItsSixthPassAndCostsNoReport` |
| Two squawks in turn explained the new code, though the old was no longer heard. | That needs the old one at one of the last three passes. | the same |

**Result.** Seconds until the new code is shown, as median and worst, for 240 aircraft on 40 networks:

| radars turn in | only adds pulses | in 0.3.0 | any other | in 0.3.0 | emergency | in 0.3.0 |
|---|---|---|---|---|---|---|
| 4, 4.7 and 10 s | 11; 16 | 15; 21 | 9; 48 | 5; 12 | 6; 9 | 13; 15 |
| 4.1 s | 20; 36 | 28; 44 | 20; 23 | 12; 29 | 8; 10 | 22; 30 |
| 12 s | 60; 88 | 82; over 110 | 58; 82 | 36; 108 | 22; 33 | 62; 79 |

**Cost.** Two of those passes are the [probation](wrong-mode-ac-codes.md) that keeps wrong codes out, and stay.

**Tried.** The first two fixes for every aircraft raised wrong squawks in a sky of nothing but formations from 0.22 to 0.29%. So beside a neighbour or amid clutter a stranger's code
still counts at once, and two squawks still explain it. That leaves 0.23%.
In 90 skies of holding stacks, 428 squawks are wrong for 387, and 324 altitudes for 344.

A new code that reads as a nearby altitude, as in the 48 s above, stays null until the timing, a climb or a descent tells the two apart. Believing it at once, since the altitude had been known beside the old squawk,
was undone: an independent tester (a model) saw a holding aircraft state the Mode C code of the one above as its squawk, for up to 55 s (`CodeFilterTest.ANewSquawkThatReadsAsANearbyAltitudeStaysInDoubt`).

**Two leads that were not this bug.** `ordinary-day` 7002 delivers 89.7% in 25 s, in 0.3.0 too: stations lack a beacon there.
A tester's airport had fewer reports than in 0.3.0, of aircraft that shared a runway or a taxiway, as [the rules against second targets](false-mode-ac-targets.md) intend.
