# Open: the all-clear stands over damage that the scrub has yet to read

**Found by** a reading of the code.

**How it shows.** If two copies of a block are silently damaged, and the third disk is wiped on the all-clear before either scrub gets there, the block is lost.

**Cause.** Damage is known only by reading, and a pass over 30 days takes about a week.

**Why no fix is possible.** Take two runs that differ only in that two copies of a block rot just after their last read. Until the next read every node is in the same state in both, so the all-clear
is the same. It can be withheld in the second only by never being given, and a wait for a fresh pass would end just as stale at the pass's start.
One damaged copy is covered, since the all-clear needs three. What can be known cheaply is now
used: deleted files and failed reads withhold it, and the scrub keeps its place.

The all-clear also stands over data that every member has said is lost. That is kept on purpose. Status names the loss as a problem and exits with 1,
no further failure can add to it, and withholding would forbid all maintenance until the retention ends.

**Test.** `KnownBug.AllClearStandsOverDamageThatTheScrubHasYetToRead`.
