# Open: beacons with a short exact period do not find free-running clocks

**Found by** an independent tester (a model), as a lead.

**How it shows.** With a period of 0.1 s or less, in a file whose links take 10 to 80 ms, there are often no reports.

**Cause.** A clock that is one period ahead, behind a link that is one period slower, gives the same beacon receptions. Deliveries choose, and they are wrong where links differ by over half a period.

**State.** No rule on beacons alone can mend it. Aircraft's replies could, and that was not built. It takes a beacon that sends ten times a second with no jitter, and a file: a real agent hands over within milliseconds.

**Test.** `KnownBug.FreeRunningClocksAreFoundByBeaconsWithAShortExactPeriod`.
