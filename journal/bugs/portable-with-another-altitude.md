# A second encoder took turns with the transponder's

**Found by** an independent tester (a model): `field/portable_with_another_altitude`.

**How it showed.** A portable ADS-B set that read 300 or 600 ft high gave the altitude of 47 of 87 reports.

**Cause.** Either source could move the altitude as far as a manoeuvre might have since the last one solved, which was 2.5 s.

**Fix.** While the other source is heard, one that is new or has disagreed must lie within 61 m. A source counts as heard for 13 s, and altitudes are
solved often for as long as the two disagree.

**Test.** `ModeSClaims.ASecondEncoderThatReadsOtherwiseDoesNotTakeOver`.

**Cost.** Under 0.01 point of altitudes in `transponder-faults`, on one seed.
