# Three of 2,000 new odd networks have too many wrong reports (open)

**Found by** `bench/odd_networks.py --seed 2001000001 --draws 2000`, at 87ac0dfb.

| draw | network | fault, from mid-run | wrong |
|---|---|---|---|
| 2001000658 | 11 free clocks on hills | A station moves. | 7 of 2,994, in a row |
| 2001000339 | 8 free clocks on a coast | An echo in one sector. | 4 of 1,866, in a row |
| 2001001344 | 113 crystals in two regions, with a stop | The same. | 1 of 125 |

The worst is 283 m off. None has been traced, and no fix has been tried.

**Test.** `KnownBug.AFaultThatBeginsInMidRunCanSpoilARunOfReports` has the first two.
