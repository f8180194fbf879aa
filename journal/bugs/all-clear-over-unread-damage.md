# Open: the all-clear stands over damage that the scrub has yet to read

**Found by** a reading of the code.

**How it shows.** If two copies of a block are silently damaged, and the third disk is wiped on the all-clear before either scrub gets there, the block is lost.

**Cause.** Damage is known only by reading, and a pass over 30 days takes about a week.

**Why it is open.** An all-clear that waited for a fresh pass would take days, and would be as stale at its end. What can be known cheaply is now
used: deleted files and failed reads withhold it, and the scrub keeps its place.

The all-clear also stands over data that every member has said is lost. That is kept on purpose. Status names the loss as a problem and exits with 1,
no further failure can add to it, and withholding would forbid all maintenance until the retention ends.

**Test.** `KnownBug.AllClearStandsOverDamageThatTheScrubHasYetToRead`.
