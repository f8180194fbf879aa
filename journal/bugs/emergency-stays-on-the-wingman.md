# An emergency code stayed on a wingman, or was never shown beside a Mode 2 code

**Found by** an independent tester (a model): `emergency_stays_on_the_wingman` and `emergency_in_mode_a_is_never_shown`.

**How it showed.** After the sender had broken away, cancelled or fallen silent, its wingman showed the code for up to 31 s and 1.3 km. A lone aircraft that also answered Mode 2 never showed its 7700.

**Cause.** [The rule for merged emergencies](emergency-hidden-by-a-wingman.md) took any code with those pulses for a sum, even the wingman's own squawk (7712) or altitude (7710). And it asked for a sum, so the code itself was not enough.

**Fix.** A track with no sure squawk states an emergency code in the pass in which five stations read it. In later passes it needs a sum that is not its level, of that code and another which has come alone.
Parts that make the same sum without the emergency end it. The code is stale unless it came alone since the last report.

**Result.** In the tester's 240 worlds of pairs, false emergencies fell from 115 to 3, and true ones rose from 3,835 to 4,505.

**What remains.** Those three are single reports under one radar, as the pair parts. Two have the sender's place and the wingman's altitude, and one is 328 m from the sender.
Counting only replies from the track's own level mended none, and cost 2% of the true ones.

**A sum that is an emergency.** A second tester (a model) then found that 7000 and 4500 together were shown as 7500 in every report (`sum_of_two_squawks_is_an_emergency`). The code is now null for [a minute](dialled-emergency-is-hidden.md) after parts that make it up have come alone
(`CloseAircraft.TwoSquawksThatAddUpToAnEmergency…`). In that tester's 50 worlds this leaves 38 such reports of 722, and there were 54 before the fix above. Until both have, the replies are those of a true emergency beside a wingman, and it is shown (open: `KnownBug.TwoSquawksThatAddUpToAnEmergency…`).

**Tests.** `CloseAircraft.AnEmergencyDoesNotStayOnAWingmanWhoseOwnCodeHoldsItsPulses` and `AnEmergencyIsShownThoughItsSenderAlsoAnswersInMode2`.
