# A wingman hid a Mode A/C emergency (some cases open)

**Found by** writing the test of [an earlier fix](emergency-on-the-wingman.md).

**How it showed.** With a wingman 40 to 110 m away, 7700 was never shown.

**Cause.** Most replies merged, so the track's likeliest squawk was the sum. The few lone replies of 7700 only made that null.

**Fix.** A track with no sure squawk states an emergency code that five stations have read from its place in the last 20 s, in each pass whose replies still hold those pulses.
It does not if another target was given that reply, or in a crowd, where garbling makes 7700 of 7000.

**Cost.** The target may lie nearer to the wingman. At first the code could also [stay on the wingman](emergency-stays-on-the-wingman.md).

| still open | test in `KnownBug` |
|---|---|
| The sender never answers alone, so its code is never heard. | `AnEmergencyWhoseSenderNeverAnswersAloneIsHidden` |
| The wingman's squawk, as 7712, holds the code's pulses. Their sum is then the wingman's own reply, so the code shows only in passes in which its sender answers alone. Keeping it for longer [left it on the wingman](emergency-stays-on-the-wingman.md). | `AnEmergencyIsSeldomShownBesideAWingmanWhoseSquawkHoldsItsPulses` |
| The pair flies in a crowd. | `AWingmanHidesAnEmergencyInACrowd` |
| At 110 m apart, the code is shown under one id and then another. | `AnEmergencyBesideAWingmanCanBeShownUnderTwoIdsInTurn` |

**Test.** `CloseAircraft.AnEmergencyIsShownThoughAWingmanAddsPulsesToIt`.
