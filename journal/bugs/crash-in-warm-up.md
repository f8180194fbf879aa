# Open: one crash in a rolling upgrade's warm-up stops reports

**Found by.** An independent tester (a model): `crash_in_warm_up`.

**How it showed.** N1 and n2 are upgraded, and n3 crashes in the next 15 s. Reports stop until it is back, or until the warm-up
ends and `seq` leaps.

**Cause.** N3 is then the only publisher of the old engine, and has the only ledger.

**State.** Open. Switching at once would shorten the silence and force the leap. Closing it takes upgraded voters that follow the
old publisher's reports.

**Tests.** `KnownBug.ACrashOfTheLastOldVoterInAWarmUpStopsReports`.
