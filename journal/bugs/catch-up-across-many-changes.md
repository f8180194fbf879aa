# A feed could not catch up across many changes of the settings

**Found by** an independent tester (a model), with `feed_cannot_catch_up_across_many_changes.py`.

**How it showed.** After 150 changes to a network of 10,000 stations, a feed from before them got nothing. Nodes kept dropping it as one that does not read.

**Cause.** A publisher sent at once a past welcome, of 1 MB, for every change in the next minute. That passed its limit on unread output.

**Fix.** Each goes just before its tick, and so waits its turn. One that tells nothing new is left out, and about 16 MB of them are read ahead at most.

**Cost.** Beyond those 16 MB the cuts are read again.

**Test.** `Feed.AFeedThatCatchesUpAcrossAnEditHasEachTicksOwnDescription`.
