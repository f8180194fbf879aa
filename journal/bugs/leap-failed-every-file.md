# A leap of `seq` failed every feed's file, though nothing was lost

**Found by** a reading of the code.

**How it showed.** After a long stop, a start on copied folders, or one station's or consumer's false word, every file and standard output failed until an operator deleted the bookmark.

**Cause.** The feed took a leap to mean that its history was lost. The lineage already says whether it was.

**Fix.** When a publisher refuses the next report and the lineage has the last tick, the feed asks for the next tick by its number. It goes on only if that very tick comes.
Nodes need no change, and other clients are told of a leap as before.

**Cost.** One more connection. A feed that was behind cannot tell a harmless leap from a restore that lost later reports, so every leap is named as a gap.

**Tests.** `Feed.ALeapIsFollowedOrToldAtOnceThoughAVoterIsDown`; `test_every_output_follows_a_leap…` in `tests/receivers/test_feed_files.py`.
