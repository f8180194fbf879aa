# A squawk that returned was null for 13 s

**Found by** an independent tester (a model): `probe.py back:2452`.

**How it showed.** One aircraft squawked 2451, 2452 for 5 s, and 2451 again. 13 of 80 reports had no squawk.

**Cause.** The rule for [stacked aircraft on one address](stacked-twins.md) took a single return for a second aircraft.

**Fix.** A transponder alerts when its code is changed. So a return counts only if it has no alert, or if the change before it was a return too.

**Cost.** Two stacked aircraft that both alert are noticed one reply later.

**Tests.** `ModeSClaims.ASquawkThatItsPilotReturnsToIsStated` and `ASquawkThatGoesToAndFroIsNull`.
