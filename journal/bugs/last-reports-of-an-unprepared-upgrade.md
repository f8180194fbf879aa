# Open: an unprepared upgrade after a crash stores the last reports nowhere

**Found by.** The simulation's check of stored reports, in seeds with `upgrade-all-at-once`.

**How it showed.** All voters crash, and start with a new engine without `wam prepare-upgrade`. Up to 0.5 s of published reports,
or 4 s after a loss of power, are on no disk. `seq` leaps past them.

**Cause.** Reports are sent before they are written, and only the old engine can compute them again. The receptions are safe, and
the old program's replay gives those reports.

**State.** Open. Syncing each tick before it is sent would close it, and would stop displays whenever reports cannot be stored.
That has not been tried. The simulation excuses a missing report only in runs where `seq` may leap.

**Tests.** `KnownBug.AnUnpreparedUpgradeAfterACrashStoresTheLastReportsNowhere`.
