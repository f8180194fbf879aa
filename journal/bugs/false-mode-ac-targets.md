# Mode A/C aircraft were shown twice

**Found by** `bench/accuracy.py` (N9; [the earlier work](../phantoms.md)).

**How it showed.** 64 runs of `formations`, seeds 1700001 to 1700064, had 19 second targets in 2.66 million reports.

**Cause.** One estimator proposes a track, gives it replies and judges it, and a new id went out with its first report.

**Fix.** [Probation](../../docs/publishing.md#probation), in the publisher.

**Test.** `OnProbation.*`.
