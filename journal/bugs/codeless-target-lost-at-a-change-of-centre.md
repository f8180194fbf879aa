# A Mode A/C target with no codes was lost at each change of centre

**Found by** an independent tester (a model): `codeless_target_lost_at_change_of_centre`. No release had it.

**How it showed.** Two of 110 aircraft left the joined feed for 12 to 16 s, and returned under another id.

**Cause.** To keep a stack apart, a pair needed a code in common. A first report has none, and nor has level flight with a squawk that also reads as an altitude.

**Fix.** Place alone pairs two targets with no third track there, if neither has a code, or both are 3 s old and have none at odds.

**Cost.** Two of a stack can be paired if each centre has only one of them, until their levels are known. A target that has codes at just one centre is still unpaired for its first 3 s.

**Test.** `Joining.ALoneAircraftWithNoCodesKeepsItsIdThroughAChangeOfCentre`.
