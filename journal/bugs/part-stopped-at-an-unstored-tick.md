# A gap's part lacked all that followed a tick which no node stores

**Found by** an independent tester (a model): `part_stops_at_an_unstored_tick`.

**How it showed.** After an unprepared upgrade, a part lacked up to 320 of the 445 reports that its centre had. One whose start had expired got only the last 10 s.

**Cause.** A publisher that was asked for such a tick went on at the ticks in its memory. And a break that came in the same step as the first tick failed the whole fetch.

**Fix.** It goes on at the next tick that it stores. Such a break is taken like any other.

**Cost.** None. A centre that still runs 0.5.0 answers as before.

**Test.** `Feed.ARewindToATickThatNoNodeStoresGoesOnAtTheNextThatIsStored`. Only the script covers the early break.
