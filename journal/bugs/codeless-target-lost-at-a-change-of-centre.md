# A Mode A/C target with no codes was lost at each change of centre (open)

**Found by** an independent tester (a model): `codeless_target_lost_at_change_of_centre`. No release had it.

**How it showed.** Two of 110 aircraft left the joined feed for 12 to 16 s, and returned under another id.

**Cause.** To keep a stack apart, a pair needed a code in common. A first report has none, and nor has level flight with a squawk that also reads as an altitude.

**Fix.** Place alone pairs two targets with no third track there, if the same stations have given neither a code.

**Tried.** Pairing any two with no codes, and any two that are 3 s old and have none at odds. Where one centre lacked stations, ids then passed within a stack (an independent tester's `codeless_stack_swaps_ids`).

**Still open.** A target that has codes at only one centre, or none and other stations, is not paired. It is withheld for 12 s and renamed if the centre changes. The first script still finds two such aircraft of 109; which case they are was not traced.

**Tests.** `Joining.ALoneAircraftWithNoCodesKeepsItsIdThroughAChangeOfCentre`, `FirstReportsWithNoCodesDoNotPairTwoOfAStack`, and `KnownBug.ATargetWithCodesAtOnlyOneCentreIsRenamedAtAChangeOfCentre`.
