# `wam network check` named two of five stations at one place

**Found by.** An independent tester (a model): `stress/check_misses_shared_sites`.

**Cause.** To name a pair once, a station was named only if its nearest came later in the file. Among equals the nearest is the first.

**Fix.** A station is left out only if that same pair has been named. The distance is now the engine's 100 m.

**Tests.** `NetworkReview.NamesEveryStationOfOneSite`.

**Cost.** None.
