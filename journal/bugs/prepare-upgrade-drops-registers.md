# `wam prepare-upgrade` dropped registers and advisories

**Found by** an independent tester (a model): `prepare_upgrade_drops_registers`.

**How it showed.** 14 of 30 kept reports lacked registers that the live feed had given under the same `seq`.

**Cause.** The reports are read back from the old program's JSON, and the parser skipped those fields.

**Fix.** It rebuilds the registers from their values. What JSON lacks, such as the autopilot's modes, is still left out, as the guide says.

**Test.** `ReportParser.GivesAReportThatPrintsAsTheSameLine`, with all four registers.
