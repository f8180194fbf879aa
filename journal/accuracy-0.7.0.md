# Accuracy beside 0.6.0

[The manual's figures](../docs/accuracy.md) are on new maps, some of which are harder than the last release's. So 0.6.0 solved the same runs, from seed 9700001. These are means of the seeds, for 0.6.0 and then 67633cc7.

| | delivered, % | of Mode A/C | horizontal p95, m | with a height, % | Mode A/C with a squawk, % | reports over 150 m off |
|---|---|---|---|---|---|---|
| `peak` | 99.95; 99.95 | 99.51; 99.50 | 7.0; 7.2 | 83.9; 84.5 | 96.5; 97.3 | 0; 0 |
| `corridor-half` | 99.83; 99.83 | 98.63; 98.62 | 7.2; 7.5 | 77.0; 77.4 | 93.2; 93.1 | 0; 0 |
| `corridor-all` | 99.65; 99.70 | 97.74; 98.09 | 7.3; 7.6 | 71.2; 71.0 | 89.3; 89.1 | 0; 0 |
| `ordinary-day` | 97.63; 97.61 | 89.58; 90.00 | 14.2; 14.2 | 64.5; 65.6 | 88.3; 88.6 | 1; 2 |
| `dense-radio` | 99.57; 99.67 | 95.29; 96.46 | 8.2; 8.1 | 80.2; 81.1 | 82.8; 83.8 | 0; 0 |
| `late-links` | 99.70; 99.76 | 98.36; 98.53 | 8.5; 8.8 | 81.9; 82.7 | 96.4; 96.6 | 0; 0 |
| `clock-faults` | 99.92; 99.91 | 99.39; 99.32 | 7.4; 7.7 | 83.1; 83.4 | 95.8; 97.5 | 0; 0 |
| `bad-weather` | 99.86; 99.81 | 98.88; 98.59 | 9.9; 10.1 | 76.2; 77.0 | 89.6; 92.4 | 1; 0 |
| `transponder-faults` | 99.85; 99.86 | 98.58; 98.68 | 7.2; 7.4 | 78.9; 79.5 | 93.0; 94.2 | 1; 1 |
| `nation` | 99.69; 99.72 | 96.93; 97.23 | 8.2; 7.7 | 80.3; 80.2 | 87.9; 90.8 | 0; 0 |
| `formations` | 92.51; 92.33 | 69.86; 69.43 | 13.5; 13.0 | 29.2; 29.2 | 66.2; 66.7 | 17; 20 |

Neither has a false report. **Mode A/C in `formations` has lost 0.4 point, which is over the budget of 0.3.** That was not traced, and I have no figure for its noise.
`nation` was solved before [the last change](one-region-and-a-deep-low.md), which leaves a network of its size as it was.

On LocaRDS, the fixed grid of `trial.py` has 63.9% of its slots filled, for 0.6.0's 58.9. [An earlier build](real-times-slot-by-slot.md) had 66.1, and that loss was not traced.
