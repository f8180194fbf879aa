# Mode A replies did not end a squawk from Mode S, and ended a true emergency

**Found by** independent testers (models): `ni` and `known_emergency_is_nulled`.

**How it showed.** An aircraft left the cover of Mode S radars, and then cancelled its 7700. The squawk was null for 13 s, and then 7700 again for 30 s, while every Mode A reply said 2451.
And a 7700 that Mode S had confirmed was null for up to 13 s after a slow radar asked again, and in two reports of three beside a Mode 2 code. 0.5.0 did not do the second.

**Cause.** [One message](emergency-in-mode-a-only.md) meant both that a run of emergency replies had broken, and that the squawk from Mode S was out of date. It came once, and nulled any stale squawk.

**Fix.** The message names the squawk that it withdraws. Replies that carry only other codes for 4 s withdraw any, for as long as they come, and one reply with that squawk restores it. A broken run withdraws only an ordinary squawk.

**Tests.** `BothModes.ASquawkFromModeSIsNullOnceModeARepliesCarryOnlyOthers` and `AnEmergencyFromModeSIsNotWithdrawnByAMode2CodeOrByBeingAskedAgain`.

**Cost.** A cancelled emergency stays, marked stale, for the 4 s and the rest of a radar's turn, or until 17 s after the last Mode S radar.
