# A damaged `origin` was never written again

**Found by** a reading of the code.

**How it showed.** Later copies of such a folder would have passed for the node's own, so that `seq` would not leap.

**Cause.** A starting node wrote the file only if it was absent.

**Fix.** It writes it if it cannot be read.

**Test.** `Recording.ADamagedOriginIsWrittenAgain`.
