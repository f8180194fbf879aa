# An advisory was shown on an aircraft 150 km from its sender

**Found by** an independent tester (a model): `far_twins_advisory_is_given_to_another`.

**How it showed.** Two aircraft shared an address, and only three stations heard the far one, so it had no track. 18 of the near one's 21 reports had its advisory.

**Cause.** Registers are not solved. Two stations' word was enough, wherever the reply had come from, and a squitter has no altitude to compare.

**Fix.** The first four arrivals of each reply are kept. It is left out if most of their differences contradict the report's position. That holds for every register.
Asking only that the stations also hear the reported aircraft was rejected: on a small network they all do.

**Test.** `Downlink.AnAdvisoryFromElsewhereOnTheSameAddressIsNotThisAircrafts`, which failed before.

**Cost.** Four more calibrations for each different long reply. A sender whose hearers see it in much the same direction as the reported aircraft still passes.
