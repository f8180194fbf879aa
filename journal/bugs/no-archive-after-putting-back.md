# `wam archive` failed after voters were put back by hand

**Found by** an independent tester (a model): `no_archive_after_a_restore`.

**How it showed.** The voters began on an archive that starts after the first tick, and another node was away. The archive took them for nodes that have yet to fetch their start. 0.5.0 did not.

**Cause.** The floors in the cuts rise to what no node holds only once every member has answered.

**Fix.** A new archive is begun from such folders if their lineage shows a restore after their start, and the run says that older history may yet come. An archive that would get a lasting hole still waits.

**Cost.** If the absent member does bring older history, it takes one run with `--from` to add that.

**Test.** `MissedRetention.VotersThatWerePutBackOnALaterArchiveBeginANewOne`.
