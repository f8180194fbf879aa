# Open: a faulty survey on an odd network still gives wrong reports, or silence

**Found by** `bench/odd_networks.py`. [Accuracy](../../docs/accuracy.md#odd-networks) has the figures. The draws below are counted from 1,000,000.

| kind | draws | cause |
|---|---|---|
| A fix of four or five stations hangs on one with a wrong survey, or on a misplaced beacon's hearer. | 147, 554, 827; not traced, but with such a fault: 500, 516, 668, 774, 973 | Nothing in the reply tests it. Low or distant traffic gives no samples that would, as with [a lone beacon](misplaced-beacon-before-it-is-found.md). |
| The same, and the true altitude is then disbelieved, so the height is kilometres off. | 21, 550, 827 | The wrong timing fits another height, as it would under a false altitude. 0.3.0 had fewer wrong reports in these three. |
| Far fewer right reports than 0.3.0, with a faulty station or beacon. | 12, 313, 349, 381, 554, 578, 654, 731, 796, 876, 914 | Not traced one by one. In 381, 578 and 914 calibration holds stations out of use, and in 12 the replies fit nowhere. |
| The same, with sound stations. | 351, 862 | Not traced. In draws like 351, with only low traffic, the fixes were refused as too uncertain. |

**What failed.** Refusing every Mode S fix until aircraft have borne its stations out took 40 ordinary draws from 90 to 71% delivered. A doubt for each cell, from how far its beacon's paths disagree,
removed none of the wrong reports in the first 1,000 draws' failures, and cost them 3.6 points. No fix was tried for the second kind, or for the silence.

**Tests.** `KnownBug.OddNetworksGiveWrongReports`, `KnownBug.OddNetworksGiveFewReports`.
