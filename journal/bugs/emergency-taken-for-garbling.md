# Under a slow radar, a Mode A/C emergency was shown after a minute or more

**Found by** an independent tester (a model). 0.3.0 has it too.

**How it showed.** Under one radar of 12 s, a lone aircraft that went from 7000 to 7600 or 7700 showed it after 54 to 92 s. It had no report for up to 71 s, and could lose its id.

**Cause.** The new code holds the pulses of the old. The track counted each such reply as garbled, concluded that it had a wingman, and so explained the next reply as garbled too.
The supposed wingman also raised the evidence that a report needs.

**Fix.** An emergency code is no sign of a wingman, since few would make exactly that code. A known neighbour that could have made it still counts. It now shows after 18 to 20 s, at the second pass, with no gap.

**Test.** `ModeAc.UnderASlowRadarAnEmergencyIsShownByItsThirdPassAndCostsNoReport`.

**Cost.** None was seen. The rule has since become [one for every code](slow-change-of-squawk.md).
