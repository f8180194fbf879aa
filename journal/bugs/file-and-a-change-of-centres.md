# A file stopped when a centre was removed, and fetched all history when one was added

**Found by** two independent testers (models), with `file_stops_when_a_centre_is_removed.py`, `removed_centre_stops_the_file.py`, `second_centre_refetches_all_history.py` and `added_centre_fetches_all_history.py`.

**How it showed.** After a restart with one centre of two, `--asterix-file` got nothing, and the log blamed a break in history. After one with a second centre, it had a gap since 1970.

**Cause.** A cluster's bookmark and a joined picture's had one type, and each reader took both for its own. Only the picture's had a time.

**Fix.** Every bookmark has the time of its tick. A supply that is given the other kind starts at the present, after a gap from that time. A feed of one centre now fetches gaps too.
Going on from that time in the remaining centre's history was weighed, but two centres report a reply in different ticks, so the seam could lose or repeat one unseen.

**Cost.** The bookmark has a new edition, which 0.5.0 calls damaged. An older one is dated by counting ticks from its branch's start, so its gap may begin too early.

**Tests.** `test_a_file_goes_on_when_a_centre_is_added_and_another_removed` in `tests/receivers/test_feed_files.py`; `Bookmarks.OfTheReleaseBeforeHaveATime`.
