# A restarted feed with an area never ended some tracks

**Found by** an independent tester (a model): `clients/restart_with_area_leaves_track`.

**How it showed.** An aircraft fell silent, the feed was restarted, and its track got no TRE.

**Cause.** The end of a track has no position, so a source with an area ended only the tracks that its own process had sent.

**Fix.** For its first 90 s a live feed ends a track that it has seen no report of, and one that it first sees just outside the area. Fetching the
minute before each start would be exact, but would delay displays, and fail where that minute is gone.

**Test.** `Asterix.AnAreaEndsTheTracksThatTheProcessBeforeMayHaveSent`.

**Cost.** After a start, a source may send the end, with the address, of a track that was never in its area.
