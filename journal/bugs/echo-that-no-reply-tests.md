# An echo that no reply could test spoilt a run of reports

**Found by** `bench/odd_networks.py 15330137`.

**Seen.** An echo of 59 m began at the outermost of seven stations. Nine reports of two aircraft beyond it were 150 to 173 m off, four in a row.

**Cause.** That station alone gave their range, so the echo moved them and left no residual. Sampling more replies showed nothing either.
The gate had the echo among its threats, but allowed it the 1% of a fault that has been tested, and its prior is far under that.

**Fix.** An echo from a direction that replies have not narrowed is untested, and is allowed 0.02%.

**Result.** Three reports are still just over 150 m off, at most two in a row. The gate weighs chances, and this echo is smaller than most.

**Cost.** 0.14 point of delivery on 100 new odd networks. With all the other changes to the fit, `peak`, `peak-corridor` and `corridor-half` deliver no less than 0.5.0, on two new seeds each.

**Test.** `KnownBug.AFaintEchoThatNoReplyCanTestSpoilsRunsOfReports`. Of 20 slightly changed runs, some still have four in a row, so the bug is open.
Draw 2080000010 is of the same kind: an echo of 34 m, and an airliner far outside seven stations, whose reports state an error of 100 m and are up to 222 m off.
