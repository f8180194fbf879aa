# Mode A/C aircraft were shown twice (reduced, still open)

**Found by** `bench/accuracy.py` (N9; [the earlier work](../phantoms.md)).

**How it showed.** 64 runs of `formations`, seeds 1700001 to 1700064, had 19 second targets in 2.66 million reports.

**Cause.** One estimator proposes a track, gives it replies and judges it, and a new id went out with its first report.

**Fix.** [Probation](../../docs/publishing.md#probation), in the publisher. The 17 of those runs that had any false report now have 3 second targets,
none twice running, and 390 id changes for 525. The rule was chosen on them. The rate on new seeds has not been measured.

**Test.** `OnProbation.*`.

**Cost.** Points of Mode A/C delivery: 1.6 in those runs, 1.8 on two ordinary days of 60 s, 0.4 in `corridor-half`, 0.7 with dense radio, and 0.2 to 0.3 in the second
generator. The first report's p95 goes from 5.0 to 7.6 s on the ordinary day, and from under 5 s to 9 to 13 s in the second generator.

**Tried,** as filters on the reports of those runs, where the rule left 5:

| rule | second targets | points of delivery against it |
|---|---|---|
| One report withheld | 7 | +0.9 |
| Three | 3 | -0.9 |
| Up to four, until a squawk is stated | 4 | -0.6 |
| Probation again after a gap of 11 s | 5 | -0.3 |
| The same after 7 s | 4 | -0.8 |

**Open.** An established track that drifts onto a wingman, and a phantom that lasts for three reports, still pass. No constructed case shows those two.
[The stand-in](wingman-stands-in.md) is the kind of N9 that has a test.
