# Two aircraft with one address and one squawk changed places

**Found by** an independent tester (a model): `twins_with_one_squawk_change_places`.

**How it showed.** They passed 1,000 ft apart. In 9 of 16 worlds they swapped ids for good, and one took the other's 7700.

**Cause.** A squawk went to the first track that had it, so the replies of both dragged that one.

**Fix.** A squawk tells only if every other aircraft there is known to have another. Otherwise [the timing](stacked-twins.md) decides, or the reply is declined. All 16 worlds are right.

**Cost.** Where the timing cannot tell and the transponder raises no alert, a new squawk waits until the two part.

**Test.** `ModeSClaims.TwoThatAlsoShareASquawkKeepTheirLevelsAsOnePassesOverTheOther`.
