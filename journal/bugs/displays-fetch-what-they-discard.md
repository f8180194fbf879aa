# After an outage, displays on a narrow link stayed dark

**Found by** a reading of the code, as the lead `displays_fetch_what_they_discard`, and confirmed with shaped links.

**How it showed.** After a cut of 20 s, a feed whose link carried 2.5 or 3 live connections showed nothing for the 35 s that were watched.

**Cause.** Up to 30 s behind, displays fetched all that they had missed for the sake of its track ends, however slowly it came.

**Fix.** After 2 s of nothing but stale ticks, they end every track and start at the present. The first report then came after 3.4 and 2.8 s.

**Test.** `FanOut.ADisplayDoesNotWaitOutABacklogThatComesSlowly`.

**Cost.** In that case tracks that go on are ended and begun again.
