# A Mode A/C target with no codes was lost at each change of centre (open)

**Found by** an independent tester (a model): `codeless_target_lost_at_change_of_centre`. No release had it.

**How it showed.** Two of 110 aircraft left the joined feed for 12 to 16 s, and returned under another id.

**Cause.** To keep a stack apart, a pair needed a code in common. A first report has none, and nor has level flight with a squawk that also reads as an altitude.

**Fix.** Place alone pairs two targets with no third track there, if the same stations have given neither a code.

**Tried.** Pairing any two with no codes, and any two that are 3 s old and have none at odds. Where one centre lacked stations, ids then passed within a stack (an independent tester's `codeless_stack_swaps_ids`).

**Still open.** A target that has codes at only one centre, or none and other stations, is not paired. It is withheld for 12 s and renamed if the centre changes. The first script still finds two such aircraft of 109.

That is any track in its first seconds, and it is why `feed5/turning_aircraft_renamed_at_failover` fails now and then. Two starved centres' reports of that script's sky were joined again, with centre 1 ending at each second in turn.
Up to 27 of about 100 aircraft were renamed in the first 12 s of reports, one or none from 15 s, and none in the 26 trials from 19 s on. In all 169 cases the two last reports had no kind of code in common, so no turn was to blame. The script kills the centre about when that ends, and a slow start makes it fail.

**Not taken.** Pairing by place if neither centre lacks stations. A centre shows only one of a stack whose codes are unknown, and two centres may each show another. An id would then pass between aircraft, which is worse than a new one.

**Tests.** `Joining.ALoneAircraftWithNoCodesKeepsItsIdThroughAChangeOfCentre`, `FirstReportsWithNoCodesDoNotPairTwoOfAStack`, and `KnownBug.ATargetWithCodesAtOnlyOneCentreIsRenamedAtAChangeOfCentre`.
