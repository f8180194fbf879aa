# No alert told of lost history or a failing disk

**Found by** an independent tester (a model): `dying_disk_never_alerts`, from a reading of the rules.

**How it showed.** Status named the problem, and Prometheus stayed quiet.

**Cause.** No rule read `wam_problems`.

**Fix.** `WamProblem` fires once any problem has lasted 5 minutes.

**Test.** `Console.AlertRules`.

**Cost.** It also fires beside the alerts for a node that stays down.
