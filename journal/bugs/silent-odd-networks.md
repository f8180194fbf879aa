# Tests of odd networks passed on silence, and some draws are silent (open)

**Found by** a reading of the code.

**How it showed.** `bench/odd_networks.py` stored the scorer's broken promises and never read them, so a test passed with no report at all, or with duplicates. One limit of 90% was a pattern that also matched 9.5%.

**Fix.** The campaign fails on every broken promise, and counts wrong reports from the first second. `--most-wrong` and `--least-delivered` replace the patterns.

**That was not enough.** The 24 draws that deliver under half were excused with no floor, and a review found that eleven of them gave no report at all. Two tests claimed a mend on seven draws, of which six published nothing.

Each draw is now a test of its own, and none passes on empty output.

| draws | 0.6.0 delivers | test |
|---|---|---|
| 2000021, 10000104, 11000642, 11002810, 11003552, 13042763, 900003124, 900010073, 900012165, 900016007, 900800897 | 21 to 52% | The one that it had, with a floor two points under that share. 11000642 has 32% or 48% by chance, in 0.6.0 too, so its floor is 30%. 900800897 has 32%, since [reflectors](../reflectors.md) cost it four points. |
| 934, 2000014, 9200128, 9202511, 900016221 | nothing | A `KnownBug` of silence, which allows no wrong report. |
| 11004900 | 0.7% | The same. `ABeaconThatCreepsUnderASlowAircraftSpoilsNoReports` has gone. |
| [18200037](mode-ac-drops-dissent.md), 18200106, 18200114, 18200145, 18200210, 18200274, with `--focus mode-ac` | nothing | The same. Both tests that claimed to mend a misplaced beacon under Mode A/C have gone. |
| 18200033, with that focus | 6%, where 0.5.0 has 63% and 3 wrong | The same. |

**Still open.** Their causes are not traced one by one. Each has a faulty site or an attack, or is among the pooled draws.

**Tests that flipped by chance.** Moving one stamp in 100 by 1 ns, or dropping one reception in 1,000, turned two tests round. `--disturbed N` makes such changes.
`AnEchoThatNoReplyCanTest…` now holds the sum of 20 runs to 0.6.0's, and `KnownBug.AnEchoThatNoReplyShows…` looks for its bug in six.
