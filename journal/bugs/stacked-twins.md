# Two aircraft on one address, first heard one above the other, were one target

**Found by** an independent tester (a model): `crossing_twins_swap_squawks`.

**How it showed.** The one target had either's squawk.

**Cause.** Only a place on the map could begin a second track.

**Fix.** So does a reply whose altitude and timing both put it at another level than a track whose own the timing has borne out. Both tracks then forget their codes, and the timing assigns replies that have no altitude.
Where the timing cannot tell, there is still one target, and a squawk that goes to and fro is null (open: `KnownBug.TwoStackedOnOneAddressAreOneTargetWhereTheTimingCannotTellTheirLevels`).

**Cost.** A pilot who goes to and fro between two codes, and [returns twice](returning-squawk-is-null.md) within 13 s, has no squawk for 13 s.

**Tests.** `ModeSClaims.TwoOnOneAddressThatAreFirstHeardOneAboveTheOtherAreTwoTargets` and `ASquawkThatGoesToAndFroIsNull`.
