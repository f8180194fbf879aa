# New keys for the preferred centre cost reports

**Found by** an independent tester (a model), with `reload_drops_reports.py`.

**How it showed.** Up to 27 reports of 200 aircraft were lost at a SIGHUP, with no gap line.

**Cause.** The new connection began at the present, and came too soon for the other centre to take over.

**Fix.** It goes on from the last tick of the old connection, if the cluster is the same. Twelve reloads then lost nothing. It has no cost.

**Test.** `test_one_centre_serves_through_its_reloads…` in `tests/receivers/test_feed_files.py`.
