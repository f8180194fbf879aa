# A wingman's pulses gave a Mode S aircraft a false emergency

**Found by** an independent tester (a model): `wingman_gives_mode_s_a_false_emergency`. 0.5.0, which took no code from Mode A, did not have it.

**How it showed.** An aircraft on 7000, which no radar asked in Mode S, flew 30 m from one on 4500. Its address had 7500 in 238 of 876 reports, though each answered one pulse in ten alone.

**Cause.** A lone reply only ended [the run of emergency replies](emergency-in-mode-a-only.md), and 4 s of merged ones began another.

**First fix, in 0.6.0.** When a part of the code, or the squawk from Mode S, follows it, no emergency is taken from Mode A for 30 s. That leaves 7 of the 876. A wingman's own 7700 is on 46 of 877 reports, where it was on 351.

**Test.** `BothModes.TheSumOfItsSquawkAndAWingmansIsNoEmergencyWhileEitherAnswersAloneAtTimes`.

**Cost.** A true emergency in Mode A is null beside such a wingman, until a radar asks for it in Mode S. So it is for 30 s after a knob overshoots it, or a reply loses a pulse at every station (`one_part_hides_a_mode_s_emergency`).

**What failed.** At first the old squawk came back during those 30 s (`BothModes.TheOldSquawkIsNotStatedAgain…`). So did an old emergency code, in place of a new one (`old_emergency_comes_back`, `BothModes.AFormerEmergencyDoesNotReturn…`) in 379 of 937 reports; it is now null like any other. Not holding such an aircraft off at all doubled the false codes beside a wingman (`wingman_changes_a_mode_s_emergency`). Counting only a part in the same pass as the code spared the knob, but raised the false emergencies from 7 to 44 and from 46 to 167.

**What 0.6.0 left.** A true 7500 beside a wingman on 1200, which sum to 7700, was shown in 188 of 949 reports, null in 546, and 7700 in 215.
Where neither of two ever answers alone, a false 7500 was in 844 of 877 reports. Each of these went out as checked, since `codes_unchecked` went by the kind of target.

**Second fix.** Merged replies are the very receptions of a true emergency, so no rule can part the two. The report now says where its squawk came from.

| change | mends |
|---|---|
| A code from Mode A on a Mode S address has `codes_unchecked`. | A guess passed for the aircraft's own word. |
| A code with all the pulses of an emergency from Mode S counts as that emergency. | 7500 beside 1200 is 7500 in every report, unflagged. |
| The hold-off needs two codes that came in turn, and add up to the emergency. With a squawk from Mode S, that must be one of the two. | A knob's overshoot or a lost pulse costs 4 s, for 30 s. A wingman that was heard *before* the replies merged now counts too. |

Dropping the hold-off altogether was considered, since the flag covers the doubt. But it would state a code that the replies themselves have explained away.

**Outputs with no flag.** Feed protocols before 6 show an emergency with no squawk. To state the code would pass a guess for the address's own, and to leave out the emergency would hide a true one.

SBS did the same at first, and now states the code, as 0.6.0 did. The two readers whose source I opened do not act on its emergency flag.
readsb's `decodeSbsLine` tests the ident field in its place, and skips an empty squawk. `skies-adsb` names the squawk's field and not the flag's.
So a true 7500 would have gone unseen. And a reader that does use the flag raises the false alarm with or without the code.
A second SBS target in the Mode A/C block would carry the code honestly, but as a duplicate. CAT020 has the flag in its special field. Its V bit was left clear, because the manual tells readers that V marks a code that is no longer in force.

**Cost.** A true change from 7500 or 7600 to 7700 waits for Mode S, or for the old code to expire. An emergency is shown either way.

**Tests.** Four known bugs of `both_modes_test.cc` became passing tests. Two tests that 0.6.0 had eased require the code from 33 and 37 s again, in every report.
