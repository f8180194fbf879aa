# An emergency code was shown on the wrong Mode A/C aircraft

**Found by** `bench/accuracy.py`: `formations` 8100016 had 7700 on a wingman 98 m from its sender. That run no longer shows it.

**How it showed again.** With 360 aircraft, 150 of them in formation, and `emergency = 0.3`, 18 runs of 120 s had 13,459 Mode A/C reports with an emergency code. Two were on another aircraft, 135 and 161 m from the sender (seeds 9912 and 9913).

**Cause.** A squawk is stated for 8 s after it was read, and an emergency code despite any sign of a wingman. In that time the track can go over to the wingman's replies.

**Fix.** With such a sign, the code is stated only in the radar's pass that read it. Both reports are gone.

| runs | reports with the code | nearer to another aircraft, all within 80 m of the sender |
|---|---|---|
| Ten on which the rule was not chosen: 9911, and 9914 to 9922 | 7,124 for 7,698 | 10 for 22 |
| Three with no formations: 9931 to 9933 | 1,026 for 1,032 | 0 for 0 |

**Tried,** on four runs where this fix cost 7%. Treating the code as any other cost 33%, and stating it only with the very reply 14%. Withdrawing it at the next other squawk cost as much as this, and left more.

**Tests.** `CloseAircraft.AnEmergencyIsNotShownOnTheWingmanOnceItsSenderIsUnheard` and `CorroborationTest.BesideAWingmanAnEmergencyStandsOnlyInThePassThatReadIt`.

**Open.** Two aircraft within about 80 m are [one target](wrong-mode-ac-codes.md), which may lie nearer to either.
