# A cheaper search of crowds

**Problem.** The corridor's tile is the longest serial step of every large run. On `dense-radio` the tiles took 361 ms a second, and saving the corridor's took up to 50 ms at once.

| part of the tiles, seconds 15 to 32 | ms a second |
|---|---|
| looks for tracks' replies, of which marking receptions | 90; 21 |
| initiation: in beams; blind, with its tracing | 35; 26 |
| following sweeps | 34, and 188 in the first 8 s |
| adding to the pool; saving it | 18; 7 |
| contests and updates, which are not search | 115 |

The profile is flat: no function has over 7%.

**Method.** Six seeds of a small network with `nation`'s radio and its whole corridor, 50 s each. A seed has only 1,300 due Mode A/C slots, so their mean moves by about 0.35 point by chance.
CPU is in ms a second, on a busy machine, so only large steps count.

| | tiles | sweeps | blind | saving | Mode A/C delivered, % |
|---|---|---|---|---|---|
| before | 144 | | | 2.6 | 94.36 |
| News is forgotten at every station, and far aircraft are passed over in a beam | 137 | 11.9 | 14.1 | 2.5 | 94.16 |
| and a steady radar's own gap is tried first, and no long memory is kept under dated sweeps | 137 | 9.5 | 14.3 | 0.9 | 94.43 |
| **and a sweep begins only at three thick runs, its first gap takes 16 stations, and aircraft found amid beams pay less for blind search** | **127** | 7.2 | 9.1 | 0.9 | 94.55 |

On `three-corridors` the last row takes 310 for 345, and delivers 98.10% for 98.11. Its longest step in 99 ticks of 100 falls from 30 to 24 ms.

- **The news.** `Pool::mark_read` missed stations that only plots had brought, so tracks searched old time again and again.
- **The memory.** Eight seconds were kept for tracing a new aircraft back, which is never done where beams are known. That was most of the tile's state.
- **The gap.** A first form took one partner for each reception. In a thick volley that is often another aircraft's, and always the earlier one, which biased the gap. `UnequalTranspondersWidenTheStatedError` caught it.

## What failed

| trial | result |
|---|---|
| Looks back skip the volleys of dated pulses, which the beams' looks have seen. They then read 27% of the receptions. | It saved 1.3 ms, and lost about 0.7 point. A look's cost is mostly fixed, and a quarter of what looks back find lies in dated volleys. Commit 3a8b0789 has it. |
| Sort a tick's leftovers by time before adding them | 3.8 ms for 4.0. |
| A stack of pulses every five, not three, and half the scouts | 12 ms less, and 0.3 point lost on top. Discoveries in beams fell by a quarter. |

## What stands in the way

This is 10% off, where a third is wanted. For each second the crowd has 260 dated pulses, 1,700 looks at a pulse, 420 replies found, 1,150 looks over a span, and 85 stacks.
Each found reply costs a contest and an update, about 50 µs, for some 30 reports a second. So what is left is not waste in the search: every reply that a track may take is sought, judged and filtered, and each cut in that has cost delivery.

The next step is to work by the pass, not the reply. Lay a pass's pulses over each other once, as `search_beam` does, give each track its blips from that one table, and make one contest and one update for each code.
That would replace the looks at a pulse, and leave two updates a pass for five. It changes how codes are corroborated, so it needs many more seeds than these.
