# An agent whose clock was over two days slow refused every node

**Found by** a reading of the code.

**How it showed.** A machine that started in 1970 only spooled, until its clock was set. So did a feed get nothing.

**Cause.** TLS refuses a certificate that is not yet valid.

**Fix.** A caller ignores that one objection. What the authority has signed exists, so it shows only that the clock is slow.

**Test.** `Sessions.ACallerWhoseClockIsIn1970TakesItsNodeAndNoOther`.

**Cost.** None. A clock that is past a certificate's expiry still refuses it, since that cannot be told from a real expiry.
