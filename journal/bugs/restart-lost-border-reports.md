# A restarted area feed lost the reports just outside its border

**Found by** an independent tester (a model), with `restarted_area_feed_loses_border_reports.py`.

**How it showed.** Four aircraft left an area at a shallow angle. After a restart, or a move of the file, the feed ended their tracks and lacked 108 of another feed's 230 reports.

**Cause.** A track begins inside an area and goes on for 2 km outside. A new process did not know which had begun.

**Fix.** A file's bookmark lists each source's open tracks, so the file goes on as if there had been no restart. Other outputs cannot know, and carry a track that they first see within those 2 km.

**Cost.** The list is in each mark, where a source has an area. In its first 90 s, an output with no bookmark may take up an aircraft within the 2 km that never entered.

**Tests.** `AreaFile.IsTheSameHoweverOftenItsFeedIsRestarted`, `Asterix.AnAreaGoesOnWithATrackAtItsBorderThatTheProcessBeforeMayHaveSent`.
