# Two old passwords locked an address out of the console

**Found by.** An independent tester (a model).

**How it showed.** Two pages at one address each repeated an old password. The right one got 429 in a third of its tries.

**Cause.** Only the last wrong password was remembered, so each request counted as a new guess.

**Fix.** The last five are remembered.

**Tests.** `LoginFile.RepeatingTwoWrongPasswordsLocksNobodyOut`.
