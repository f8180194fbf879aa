# A running feed did not give an added station its id as its number

**Found by** an independent tester (a model), by reading the code.

**How it showed.** If a station with an id over 255 held the number, the new one got another in I020/400 and I019/552, unlike in the manual and in a restarted feed.

**Cause.** Every station that stayed kept its number.

**Fix.** A station whose id is the number takes it over.

**Test.** `Site.AStationThatIsAddedHasItsIdAsItsNumber`.

**Cost.** The other station is renumbered at the edit, and not at the next start.
