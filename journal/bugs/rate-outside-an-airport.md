# An aircraft just outside an airport's radius keeps the rate of 1 s (open)

**Found by** `bench/odd_networks.py`: draws 11002062, 2000700076, 2000900083, 2000900117, 2000900142 and 2000900153.

**How it showed.** The class en route had over 1.2 reports an interval, which breaks the promise on cadence. No report was wrong or missing. It takes a sky with few aircraft en route, of which one stays near the edge.

**Cause.** The 1 s rate reached 700 m beyond the radius for every Mode S aircraft, so that the slot in which the fastest crosses the edge is served. A slow one stayed in that margin for minutes.

**Fix.** The margin is a second of the aircraft's own flight and 150 m, as it already was for Mode A/C. One function now gives it to the tracks, the stand-ins and the publisher. The joined feed keeps the widest margin, so that it drops nothing that a centre sends. Three of the six draws pass.

**Cost.** Three seeds of the peak deliver the same share, to four decimals.

**Test.** `OddNetworks.ASlowAircraftJustOutsideTerminalAirspaceHasTheRateEnRoute`.

**Still open.** The other three have 9 to 16 due intervals en route (`KnownBug.AnAircraftThatLingersJustOutside…`). Eight of 2,000 new draws break the promise too, and were not traced one by one. Some margin must stay, since an aircraft that is placed 150 m outside may be inside, and too many reports are safer than too few.
