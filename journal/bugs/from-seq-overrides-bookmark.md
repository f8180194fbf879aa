# `--from-seq` put gaps and repeats in the ASTERIX file

**Found by** independent testers (models): `clients/from_seq_overrides_bookmark`, `audit/from_seq_skips_in_file` and `audit/from_seq_repeats_in_file`.

**How it showed.** A restart with the number that the feed had logged left 305 of 902 reports out of the file, or put 294 in twice. A mistyped number
replaced a good bookmark.

**Cause.** One option moved both outputs, though they stop at different reports, and the number was saved before any node had answered.

**Fix.** A file with a bookmark goes on from it. A first bookmark is made only once a publication has come.

**Test.** `test_no_stall_or_failure_ages_a_display_or_leaves_a_gap` in `tests/receivers/test_feeds.py` restarts its recorder with `--from-seq 1`;
`FeedFile.HasNoBookmarkUntilThePublishersHaveAnswered`.

**Cost.** To start a file elsewhere, its bookmark must be deleted.
