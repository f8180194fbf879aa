# A voter that is being refilled can give old reports another description (open)

**Found by** an independent tester (a model), as a lead: a file that caught up had a wrong CAT019, after a restore in which nodes were given no data. Four such restores of up to three minutes of history did not show it again. The simulation does.

**Recipe.** Edit the description twice, and empty a voter. Hold up the repair of its cuts, but not of its reports. A feed that catches up from it gets the ticks between the edits under another revision. CAT019 then lists that revision's stations, and CAT020 numbers them by it. Positions and JSON are right.

**Cause.** Earlier descriptions are read from the cuts. Reports are repaired apart from those, and sooner. A node takes a cut that it lacks for one that changed nothing.

**Not taken.** To turn the feed away while those cuts are both missing and sought, as is done for reports. That looks right, but was not built: if no voter has them yet, every feed that catches up would wait for the repair of the receptions, which can take hours, and one that may not wait would fail.

**Test.** `KnownBug.AVoterThatIsBeingRefilledCanGiveOldReportsAnotherDescription`.
