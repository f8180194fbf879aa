# A Mode S target silenced an aircraft that answered only Mode A/C

**Found by** an independent tester (a model): `mode_ac_silences`.

| case | 0.6.0 | now |
|---|---|---|
| An aircraft stops sending Mode S, and goes on answering Mode A/C. | 24 s with no report | 6.7 s |
| A newcomer under one radar that turns in 10 s, 1 km beside a Mode S aircraft. Alone it waits 20 s. | 40 s | 20 s |

**The first.** A tile kept a Mode S aircraft for 25 s after its last sighting, as thick garbling needs. Its chance of being there fell with time, but never as low as that of an unknown aircraft at just that place. So it took every reply, and none could be reported under its address.
Now it is dropped once its replies have come for 5 s on a quiet channel with no sighting or sign of life. The tile also ends the address's track. Otherwise a display would coast it beside the new id, and probation would hold that id back for 11 s.
Ticks that put input off do not count, since a lane's silence then says nothing.

**The second.** Probation held a new id for three reports within 2 km of any target, unless it had both codes. That is for a phantom that was solved at a wrong height. Beside any neighbour the squawk takes a pass longer, so three passes followed.
A wrong height cannot have moved a track that is at its neighbour's level, so the reach is now 600 m plus the difference.

| the new track's height was taken from | wait |
|---|---|
| its altitude | 30 s: the first draft comes at a pass's first reply, with no code |
| its stated height | 40 s: that is null too |
| the height that it was solved at, which the draft now carries | 20 s |

**Tests.** `Silences.*`, and `OnProbation.OneWithNoCodeIsNoPhantom…`.
