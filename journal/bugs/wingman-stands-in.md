# A silent Mode S aircraft was reported from a wingman's replies

**Found by** `bench/accuracy.py` (N9).

**How it showed.** Five reports of no aircraft in `formations` 1700001 to 1700064, each 3 to 10 s after the aircraft's last report.

**Cause.** Any Mode A/C reply at its place stood in for 4 s, and one with its discrete squawk for 11 s. A formation may share such a squawk.

**Fix.** A reply stands in only if the aircraft's address is heard within 1 s before it, or 700 ms after. On a quiet channel that must be a sighting. Amid thick garbling
one station is enough: the lane passes on a *sign of life* for the replies that it cannot solve.

**Test.** `ModeAc.AWingmanDoesNotStandInForAModeSAircraftThatHasFallenSilent`, `NorAmidGarblingThatHadNotHiddenIt`, `NorForOneThatWasSeldomHeardEvenOnItsOwnSquawk`,
`AmidGarblingItsOwnRepliesDoWhileOneStationHearsItsAddress`, and `Hover.ItWaitsBrieflyForASignThatTheAircraftHasNotGone`.

**Cost.** Points of Mode S delivery, in the second generator, on two seeds each. They are counted from a first fix, which excused the silence of an aircraft that garbling had hidden before, and
had itself cost 0.45 and 1.6. A report that waits for its sign is up to 700 ms old.

| rule | `corridor_half` | `dense_radio` | a wingman can stand in |
|---|---|---|---|
| Only a discrete squawk excuses silence | 0.2 | 0.3 | on that squawk |
| Nothing does | 2.1 | 4.6 | no |
| A sign of life before the reply does | 1.1 | 4.0 | no |
| **One before it or soon after** | 0.2 | 1.8 | no |

A radar draws both kinds of reply in one pass, so the sign often comes just after the reply.
