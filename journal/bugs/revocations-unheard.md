# Open: whoever has not heard of a revocation accepts the keys (N30)

**Found by** a reading of the code.

**How it shows.** A node that was away during a revocation, and reaches no other, lets the holder in.
A client trusts a revoked node unless its own file lists it. Folders that are all put back by hand bring back the revocations of their day, until the next command that changes anything.

**What the holder gains,** by a reading of the code:

| role | gets | does not get |
|---|---|---|
| consumer | Stored reports, all of which it could read before it was revoked. | Any later report: a node adopts a tick's settings, which closes the connection, before it publishes that tick. |
| operator | The same, and that node's status and old settings. | A change: it would be of settings that are no longer in force. |
| station | Its uploads of about 1.5 s may be saved when the node returns, as may those that were under way at the revocation. | A receipt. |

**Why it is open.** None of them can know: to a node, a revocation in its absence looks just like the failure of the others. It could only turn away every client
while it hears no other voter. In an outage nobody could then ask it for its status, or for the reports that only it can still serve, and feeds could not say why they are silent.
That would be paid in every outage, to keep from a holder what it could have read before.

**Test.** `KnownBug.ANodeThatHasHeardFromNoOtherAcceptsKeysThatWereRevokedInItsAbsence`.
