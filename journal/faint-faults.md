# Faults that are likely, and too faint to matter

**Problem.** Against 0.6.0, Mode A/C reports with a height had fallen from 31.6 to 19.9% on `rare-aircraft`, and from 22.8 to 18.4% on `dense-radio`. Mode S ones fell by up to 3.8 points.

**Wrong guess.** That [seldom fits](fits-by-evidence.md) let the doubts shrink too slowly. A fit every 2 s did give most of it back, for seven times the CPU. But heights *fell* between two fits, and the fit's covariance was as small as ever.
A height is given only once timing has checked the altitude, so I logged each part of a timed height's variance. The part from *likely* faults was 78 m at the median, beside 17 m from the covariance.

A sound region had 50 to 90 faults with odds over 1 in 20, and some with log odds of 25. They were of two kinds.

- **Onsets of 10 to 20 m,** where the clocks state an error of 8 to 10 m. The fit took that error for new in each reply, though a station's 40 replies of the last seconds share it.
  0.6.0 saw these too. It took them for changes and dropped the replies, which hid them from the gate.
- **Standing echoes of 10 to 20 m,** which a large region does not adopt. The map of echoes had taken them off already, and five or more candidates stood for each.

The gate added them all up, each at a chance of nearly 1.

| `rare-aircraft`, seed 1 | Mode S with a height, % | Mode A/C | fits, ms a second |
|---|---|---|---|
| 0.6.0 | 82.5 | 31.6 | 14 |
| before | 78.7 | 19.9 | 3 |
| a fit every 2 s | 81.8 | 28.4 | 22 |
| A: an onset's value is known no better than its clocks | 81.4 | 29.0 | 2 |
| B: a fault of under 25 m has a chance of at most 4% | 80.9 | 25.7 | 3 |
| A and B | 82.7 | 30.6 | 3 |
| **B, and A only where it lowers the odds** | 82.7 | 31.2 | 2 |

A both ways also brought back creeps that the replies had ruled out, and cost `ordinary-day` 0.15 point of Mode S delivery and 0.55 of Mode A/C. One way, it gains 0.07 and 0.05.
Fewer false changes also mean fewer fits: on `dense-radio` 14 ms a second for 30, and on `dense-faults` 67 for 95.

**Only in large regions.** In small ones, A gained 0.2 point on really built networks. But a step of 90 ns was no longer followed in 2 s, and one of 66 draws had a wrong report.

**Nor amid many reflectors.** With standing echoes of 150 ns at half of 90 stations, the false faults had covered for what the map of echoes leaves, and the ellipse fell from 93.8 and 95.7% to 88. Dropping B alone gave 89 and 91.
Both are now off once the echoes' root mean square is 2 m, which gives 94.0 and 95.4.

**The peak.** Its Mode S heights stay 0.6 point under 0.6.0's on seed 1, whatever the pace. All of that is low aircraft whose height ADS-B must confirm to 44 m. The map of heights lies 5 m higher there than 0.6.0's, within its stated 13 m. Seeds 2 and 3 lose 0.1 and gain 0.9.

## The ellipse en route

The false faults had covered for something. Without them `TheFitsRegionsDoNotDriftApart` held 93.99% for its 94, and en route 88 to 96%. That stayed with exact surveys and with no echoes, so it is the clocks, which have one beacon a second there.
A constant 5 m² for each station had stood for it, where there are several regions.

| five seeds of that world | in the ellipse, % | the peak: in the ellipse; Mode S heights, % |
|---|---|---|
| 5 m² | 91.9 to 96.6 | 98.2; 86.5 |
| In its place, the clocks' error averaged over the evidence's span, in the fit's covariance | 93.4 to 97.8 | 99.2; **83.4** |
| **In its place, 0.7 of a clock's own variance for 0.45** | 93.4 to 97.6 | 97.9; 86.5 |

One report of `ordinary-day`, seed 1, is then 164 m off. Its track is pulled away for two seconds in every build. 0.6.0 reported it 0.35 s earlier, at 136 m.
