# An assessment that began in an outage forgot the saved traffic

**Found by** an independent tester (a model): `provider5/assess_forgets_traffic_when_period_starts_in_outage`.

**How it showed.** It gave 29.6% delivered for 10.8%, from under half of the receptions.

**Cause.** Stations were known only from the first tick that was read, and receptions of unknown ones were dropped.

**Fix.** With no tick yet, the network is that of the next one.

**Cost.** None.

**Test.** `Assess.APeriodThatStartsDeepInAnOutageHasAllItsBacklog`.
