# A number with a leading zero was octal on the command line

**Found by.** An independent tester (a model): `stress/padded_numbers_are_octal`.

**How it showed.** `wam station --id 012` saved its receptions as station 10's. `nan` passed every range.

**Cause.** CLI11 converts with base 0, and compares ranges in a way that NaN passes.

**Fix.** One pass over all options makes each numeric one decimal, and refuses what is no number.

**Tests.** `Numbers.*`.

**Cost.** Hexadecimal numbers, which no document offered, are refused.
