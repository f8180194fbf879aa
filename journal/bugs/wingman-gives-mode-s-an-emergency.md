# A wingman's pulses gave a Mode S aircraft a false emergency (one case open)

**Found by** an independent tester (a model): `wingman_gives_mode_s_a_false_emergency`. 0.5.0, which took no code from Mode A, did not have it.

**How it showed.** An aircraft on 7000, which no radar asked in Mode S, flew 30 m from one on 4500. Its address had 7500 in 238 of 876 reports, though each answered one pulse in ten alone.

**Cause.** A lone reply only ended [the run of emergency replies](emergency-in-mode-a-only.md), and 4 s of merged ones began another.

**Fix.** When a part of the code, or the squawk from Mode S, follows it, no emergency is taken from Mode A for 30 s. That leaves 7 of the 876. A wingman's own 7700 is on 46 of 877 reports, where it was on 351.

**Test.** `BothModes.TheSumOfItsSquawkAndAWingmansIsNoEmergencyWhileEitherAnswersAloneAtTimes`.

**Cost.** A true emergency in Mode A is null beside such a wingman, until a radar asks for it in Mode S. So it is for 30 s after a knob overshoots it, or a reply loses a pulse at every station (`one_part_hides_a_mode_s_emergency`, `KnownBug.AModeSAircraftsEmergencyInModeAIsNullFor30SAfterAPartOfItsCode`).

**What failed.** At first the old squawk came back during those 30 s (`BothModes.TheOldSquawkIsNotStatedAgain…`). So did an old emergency code, in place of a new one (`old_emergency_comes_back`, `BothModes.AFormerEmergencyDoesNotReturn…`) in 379 of 937 reports; it is now null like any other. Not holding such an aircraft off at all doubled the false codes beside a wingman (`wingman_changes_a_mode_s_emergency`). Counting only a part in the same pass as the code spared the knob, but raised the false emergencies from 7 to 44 and from 46 to 167.

**Still open.** A true 7500 beside a wingman on 1200, which sum to 7700, is shown in 188 of 949 reports, null in 546, and 7700 in 215, though each answers alone at times (`KnownBug.AnEmergencyFromModeSIsNullBesideAWingman…`). Before the old emergency was made null, it was shown in 704, with as many false.

Until one of the two answers alone, the replies are those of a true emergency, and it is shown. If neither ever does, that is 844 of 877 reports (`KnownBug.AModeSAircraftShowsAnEmergencyThatIsItsSumWithAWingman`).
The same holds of a wingman's own 7700 (`KnownBug.AModeSAircraftShowsItsWingmansEmergencyWhileTheirRepliesMerge`). In that test's world, a single pass of lone replies ended the false code at four of six times that were tried, and two passes always did. Why was not traced.
