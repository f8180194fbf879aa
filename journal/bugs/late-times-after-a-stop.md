# Reports were dated up to 31 ms late after a stop

**Found by** an independent checker (a model), in the drill `flicker` on a network of GNSS and counter stations.

**Cause.** After a stop such a network is in pieces for a second or two. A piece of mostly counters was dated by its hand-overs, which are 12 to 40 ms late, though its time had been right a moment before.
If it was the largest, the tie to UTC followed. When the stamps agreed again, an error under 50 ms was slewed out at 1 ms a second, with no `time_unchecked` and no doubt.

**Fix.** One recording of that drill, with 32,000 reports, was replayed after each step.

| change | over 10 ms off | of those, not flagged |
|---|---|---|
| Before | 370 | 69 |
| Stamps are followed at once from 5 ms, and what is still to be slewed is in the doubt. A minority that is declared `gnss` takes out up to 60 ms of the hand-overs' delay. | 32 | 0 |
| A piece with no such station keeps its time, within those 60 ms, for 30 s after every island had stamps that agree. | 0 | 0 |

The last two check nothing, so their reports keep `time_unchecked`. Without the 30 s, a lasting island of counters could drift to the early end of the 60 ms and stay there.

**Tests.** `UtcTie.StampsThatComeBackPutReportTimeRightAtOnce`, `WhatIsStillToBeSlewedIsInTheDoubt`, `AMinorityDeclaredGnss…` and `CountersKeepTheTime…`.

**Cost.** That replay gave 1.2% fewer reports, all just after stops. So `faulty-time-sources.toml`, seeds 8301 to 8306, was solved with five stops of 3 to 7 s cut out of each 80 s.
Of 101,000 reports, 4,808 were over 10 ms off before and one after. Delivery went from 74.75 to 74.87%, and three and then four reports were over 150 m off.
