# A publisher that went wrong just before a checkpoint was not named

**Found by** `Dispute.WhatOnePublisherGetsWrongIsNeitherSentNorStored`, when one of its seeds had other draws.

**How it showed.** Nothing wrong was sent or stored. But no counter, log or verdict told of the faulty node, and its calibrator was not started again.

**Cause.** A publisher is in dispute once it has been contradicted for 1 s. It is left behind once it has stood still for 1 s and a checkpoint has passed it, which came first.

**Fix.** One that is contradicted does not count as left behind.

**Test.** `Dispute.APublisherThatGoesWrongJustBeforeACheckpointIsNamed`.
