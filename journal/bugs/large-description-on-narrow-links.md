# Partly open: a large description stopped reports on narrow links

**Found by** a reading of the code, and then shown on three real nodes.

**How it showed.** At the peak, with 40 Mbit/s into each node, `wam network apply` of a large description stopped reports. The peak's own is 11 kB.

| size of the settings | silence before | with the fix |
|---|---|---|
| 52 kB | 0.1 s | 0.2 s |
| 133 kB | 1.5 s, 2.9 s, and still none after 11 s | 1.5 to 2.7 s in six runs |
| 329 kB | 10 s | 1.3 and 2.0 s |
| 983 kB | over 2 minutes | **still no reports after 29 s** |
| 983 kB, on 2 Gbit/s | 0.3 s | 0.1 s |

**Cause.** A cut with settings holds the whole description. Each voter repeats a stalled cut every 60 ms, so the copies filled the links and kept it stalled. The request itself was repeated every 250 ms,
the settings every 500 ms, and a fetch of cuts every 40 ms.

**Fix.** None of these is repeated sooner than 3 s for each MB of the settings. Up to 13 kB nothing changes.

**Test.** `Settling.ALargeCutThatStallsIsRepeatedTooSlowlyToFillALink`.

**Cost.** If such a message is lost, its repeat comes later: after 0.4 s with 133 kB, and after 3 s with the largest. With that one, a node on an empty disk took 4.8 s to the all-clear, where it took 2.5 s (one run each).

**Still open.** Even with no repeat, each node gets the description about five times, and etcd carries it too. Heartbeats queue behind it. With 1 MB etcd loses its quorum, and each new epoch's first cut carries the description again.
A cure would name the description in the cut and send it apart, which changes what is stored. `KnownBug.ALargeDescriptionOnNarrowLinksStopsReportsForSeconds`.
