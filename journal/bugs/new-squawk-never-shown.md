# A new Mode A/C squawk, 7600 included, was never shown

**Found by** an independent tester (a model): `emergency_code_never_shown`. It came with the fix for [a broken encoder](altitude-code-shown-as-squawk.md).

**How it showed.** A lone aircraft that changed from 7700 to 7600, or from 1235 to 1200, had a null squawk for good.

**Cause.** The new code was explained as an altitude that lacks a pulse, though the old squawk was no longer heard.

**Fix.** That explanation needs the old squawk to have been heard at one of the aircraft's last two passes or at this one, and never applies to an emergency code.

**Test.** `CodeFilterTest.ANewSquawkThatThePulsesOfTheOldOneHoldIsShown`.

**Cost.** Such a change to an ordinary code is believed within six passes. A first fix waited 13 s, the slowest radar's turn, and showed it after 20 s where 0.3.0 took up to 6 s.
