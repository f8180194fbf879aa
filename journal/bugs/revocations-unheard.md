# Open: whoever has not heard of a revocation accepts the keys (N30)

**Found by** a reading of the code.

**How it shows.** A node that was away during a revocation, and reaches no other, lets the holder in. It can acknowledge and publish nothing, but serves the reports that it has stored.
A client trusts a revoked node unless its own file lists it. Folders that are all put back by hand bring back the revocations of their day, until the next command that changes anything.

**Why it is open.** None of them can know. A node could turn away all clients until it has heard from a majority, but then nobody could ask it for its status or its reports in an outage.

**Test.** `KnownBug.ANodeThatHasHeardFromNoOtherAcceptsKeysThatWereRevokedInItsAbsence`.
