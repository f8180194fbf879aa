# A column was ignored if its heading ended in a no-break space

**Found by** an independent tester (a model), as a lead.

**How it showed.** Under the heading `enabled?`, or `enabled` and a no-break space, a station that said `no` was enabled, with no word.

**Cause.** The heading matched no name, and extra columns are allowed.

**Fix.** No-break spaces, question marks and colons are trimmed from headings.

**Test.** `NetworkCsv.AnOptionalColumnIsKnownThoughItsHeadingHasAStrayEnd`, which failed before.
