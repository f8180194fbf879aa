# A publisher sent its reports before they were compared (N1)

**Found by** a reading of the code.

**How it showed.** A wrong result in the last stage on one voter reached consumers and its disk. The verdict said so up to 3 s later.

**Cause.** Publishers compared a digest of each second, in their heartbeats, after sending.

**Fix.** Each sends the others a digest of every tick, and holds the tick back until one of them has made the same. A publisher that is contradicted and not seconded for 1 s starts again from the checkpoint. It needs no second on a lone node, or as the last voter of its engine in a rolling upgrade.

**Test.** `Dispute.WhatOnePublisherGetsWrongIsNeitherSentNorStored`.

**Cost.** One more hop between voters before a report is sent. Reports now need two working publishers, so in a cluster of more than three nodes a dead voter and a second whose publisher is behind delay them. Comparing in the feed was considered, and would have covered neither stored reports nor other clients.

**Also.** This comparison hid the planted bug `publish_a_lane_without_comparing`, which then showed only as a delay, in one seed of 150. That build now lacks both comparisons, and must show the same symptom as before.
