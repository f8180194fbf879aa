# A Mode A/C reply stood in at a place that the Mode S track itself doubted

**Found by** an independent tester (a model): world 267 of `fz`, which has no fault.

**How it showed.** One report of a glider was 238 m off while stating 33 m.

**Cause.** Its fixes coarsened from 16 to 110 m as it circled, and the track flew on straight. The lane knew that it could have missed a turn, and withheld its reports. Its sighting did not say so, and stated 13 m.
A Mode C reply with as coarse a fix was drawn 254 m to that sighting, and filled the slot.

**Fix.** A sighting is in doubt whenever the track's filter is, or the track may be on a mirror image. No reply stands in on such a one.
That alone left a report 227 m off a second later, since a burst of coarse fixes had lifted the doubt. So the report must also lie within 100 m of the reply's own fix.

**Test.** `BothModes.AModeAcReplyDoesNotStandInForATrackThatMayHaveMissedATurn`.

**Cost.** In 100 varied skies, 0.04 point of delivery. On `ordinary-day` 0.002, and none in the corridor.
