# Aircraft were reported under the address 000000

**Found by** an independent tester (a model): `reported_as_000000`. 0.3.0 has it.

**How it showed.** Several Mode S aircraft, kilometres apart, shared that target and one track number.

**Cause.** A Mode A/C reply that stands in is made into a report from the aircraft's last one. That was forgotten after 11 s even while a reply waited, and an empty one was copied.

**Fix.** It is kept while a reply waits.

**Test.** `Hover.AReplyThatWaitsAsTheLastReportExpiresKeepsItsAddress`.

**Cost.** None.
