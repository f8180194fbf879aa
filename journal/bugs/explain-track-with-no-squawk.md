# `wam explain` said that nobody heard a track with no squawk

**Found by** an independent tester (a model): `provider5/explain_says_nobody_heard_a_tracked_aircraft`.

**How it showed.** 23 of 32 answers said so, of aircraft that four or more stations heard.

**Cause.** Mode A/C replies were sought by the squawk alone.

**Fix.** A first replay collects the codes that were placed near the track. If there are none, the answer says that.

**Test.** `Recorded.TheRepliesOfATrackWithNoSquawkAreFoundByTheirPlace`.

**Cost.** A second replay, for such tracks only.
