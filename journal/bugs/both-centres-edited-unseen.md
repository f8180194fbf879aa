# A joined feed shows neither centre if both were edited unseen, and one slipped (open)

**Found by** a reading of the code.

**Recipe.** With no ADS-B, stop the feed. Move one centre's sites by 100 m and the other's by 600 m, and start it. It shows neither, and says NOGO.

**Cause.** Blame falls on the centre whose edit parted the pictures, and here each did.

**Not taken.** Believing the one that moved less. Two worlds give the feed the same reports: the old survey was right and the larger move is a slip, or it was 600 m wrong and the larger move mends it. A guess would turn a silence that status names into wrong positions.
`wam network apply` edits one centre at a time and gives both the same description, so it takes two separate edits.

**Test.** `KnownBug.NeitherCentreIsShownIfBothWereEditedUnseenAndOneSlipped`.
