# Runs of `wam console-login` at once failed (N32)

**Found by** a reading of the code.

**How it showed.** 23 of 300 failed, and one run could drop another's user.

**Cause.** Nothing kept two runs apart between reading and writing.

**Fix.** They take a lock on the folder.

**Test.** `LoginFile.RunsAtOnceEachKeepTheirUser`.

**Cost.** None.
