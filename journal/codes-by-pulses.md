# A garbled code is judged pulse by pulse

**Problem.** In garbled corridors one altitude in 10,000 lagged a descent by 200 to 300 ft, and now and then a squawk had a neighbour's pulse for some reports. I printed each station's code for every reply of those tracks,
in 24 runs of `corridor-all` cut down to 600 aircraft (6100201 on), 40 of `dense-900` (6100101 on), 32 of `formations` cut down to 330 (6100001 on) and 4 ordinary days cut down to 800 (6100301 on).

Both had one cause. A reply's code was taken to be the pulses that its receptions share. But that is only an upper bound on what was sent, and a search of the pool picks the receptions that hold the code which it seeks.

- 11,000 ft is 11,100 ft less a pulse. Four garbled receptions of it read 11,100 ft, and the aircraft then descended for 3 s more. The old rule allowed for a hidden change of two or three steps, and not of one.
- 5135 was shown as 5137, which six stations had read alike. In other replies one to four receptions lacked just that pulse. None read 5135 exactly, so nothing counted them.

## Altitudes

The track keeps the lowest and highest level that it may have sent, and widens them with time. Each option was tried as a filter on the same reports. The cost is in points of reports with an altitude.

| a reading is exact once | climb allowed | wrong ones caught: corridor (of 15), dense (of 7) | cost: corridor, dense, formations |
|---|---|---|---|
| two stations read it | 5 m/s, 7% | 12, 7 | 4.3, 5.9, 0.9 |
| the same, and the last code read may be stated | 5 m/s, 7% | 12, 7 | 3.0, 4.5, 0.3 |
| the same | 7.5 m/s, 10% | 13, 7 | 4.0, 5.8, 0.6 |
| three do | 7.5 m/s, 10% | 15, 7 | 9.0, 8.5, 1.0 |
| four do | 7.5 m/s, 10% | 15, 7 | 16.5, 10.4, 1.4 |

I chose three receptions, which may be of successive replies that two stations each read. On whole runs that costs 5.3 and 7.1 points, and left none of 15.
It first let through three altitudes of jets whose climb steepened, hence the factor of 1.5.

## Squawks

| null while | wrong ones caught | cost: corridor, dense, formations, ordinary day | kept |
|---|---|---|---|
| one reception has read a part of it | 2 | 0.13, 0.01, 0.01, 0 | no: the next covers it |
| over 3% of its receptions lack the same pulse | 6 | 0.22, 0.34, 0.11, 0.04 | at 2%, with those that the search passed over |
| over 10% do | 1 | 0.01, 0.02, 0.03, 0 | no |
| its own replies have a third code, at three stations | 4 | 0.06, 0.21, 0.33, 0.10 | yes |
| all stations read a sum that holds it, under two radars | 6 | 0, 0.21, 9.7, 1.9 | yes |
| its fixes misfit | 0 | 0.40, 0.45, 0, 0 | on a quiet channel only |

The sum is the dear one. Those six were the squawks of aircraft within 30 m of the report, but the track cannot know which of the two it is on.
The misfit catches nothing in the simulator, where a part is always heard first. It is kept for pairs that answer every interrogation, 60 to 120 m apart.

Three rarer kinds were mended too. A track that had flipped to its mirror image under the sea took 0410 for -700 ft. In a formation on 4526, 4527 and 4530, the last passed for 3,400 ft (0.4 to 0.7 point of altitudes). And 8,000 and 10,000 ft read
as 9,500 ft, although the track itself had taken a clean 8,000.

**A wrong place from a wrong code.** In odd network 11001050 an aircraft at 1,200 ft squawked 7010, which reads as 22,300 ft. Four stations fitted either height, and its track stood at the upper one, 200 m aside. While no altitude is believed, the ellipse now holds
the place at any far height that one of its codes fits. That cost 0.13 point of Mode A/C delivery on two ordinary days, and none at the peak.

## Before and after

Against 3c7bc8f2. These seeds were new to the first version, which had nine wrong altitudes on them, and so they chose the later steps. Delivery is the same to 0.01 point.

| scenario, first seed, runs | wrong squawks, altitudes | with a squawk | with an altitude |
|---|---|---|---|
| `peak`, 6101501, 2 | 0, 0 as before | 98.0% for 98.4% | 98.8% for 99.3% |
| `ordinary-day`, 6101101, 2 | 0, 0 for 1, 0 | 89.3% for 89.7% | 88.6% for 90.7% |
| `transponder-faults`, 6101401, 1 | 0, 0 as before | 94.3% for 96.6% | 95.4% for 96.0% |
| `corridor-half`, 6101201, 2 | 0, 0 as before | 91.8% for 92.5% | 96.1% for 98.1% |
| `corridor-all`, 6101211, 2 | 0, 0 for 0, 1 | 82.9% for 83.8% | 87.8% for 93.5% |
| `dense-900`, 6101301, 4 | 0, 0 for 0, 1 | 72.9% for 74.6% | 82.7% for 90.7% |
| `formations`, 6101001, 4 | 0, 0 for 0, 1 | 68.1% for 73.0% | 78.9% for 83.0% |

[Further new seeds](earlier-accuracy.md#mode-ac) had no wrong squawk in 99,717 reports, and 21 wrong altitudes. Nineteen were one track of `dense-900` 6103303, wrong before too: garbling feigned two steps
of its squawk, which proved that to be the altitude. The second step must now be read by two stations, for 1.5 points of squawks there. The other two, in `corridor-all` 6103213 and `formations` 6103001, are not traced.
