# The path of a Mode A/C reception through a lane

**Problem.** After [the sieve](sieve.md), dealing and the Mode A/C lanes still took a third of the engine on `nation`: 120 ns for each of 3.3 million
receptions a second. A profile showed that half of it went on moving them. Each was decoded into 40 bytes, picked out from Mode S, copied some seven
times at 24 bytes, and sorted a second time if it was left over.

**Choice.** A reception is decoded into 16 bytes, calibrated from one packed row, and waits in three columns of four bytes. Only keys are sorted.
Leftovers go into a log with chains. Scans use the widest registers.

**Result.** The aim was 0.37 of the time, and it was missed: `nation` takes 0.69. `peak` gains about 4%, and dealing to the tiles about 5%.

Times are ratios to the start. Dealing and the Mode A/C lanes ran alone on seconds 10 to 16 of `nation`, with the builds side by side on one core.
The machine was crowded, and a miss in the core's own cache cost 150 ns. Such ratios repeat within 0.02. The first four rows are rougher, since
the builds did not run over the same seconds at the same time.

## Each change

| change | ratio after it | why |
|---|---|---|
| Deal by mode, in 16 bytes | the start | It spares Mode S a search, and the lanes a copy. |
| Packed clock rows, the log of leftovers, vector scans, sources by cell | 0.99 | See the wrong guess below. |
| The same with no padding in the record, filled in place | 0.86 | |
| Columns of 12 bytes, divided by vector code. Replies placed side by side. | 0.83 | Dividing 9.6 million rows a second fell from 25 ms to 11. The placing lost part of that. |
| One row of 32 bytes by station id, with a fixed-point rate. A blind search counts its company before it sorts it. | 0.75 | Taking in fell from 29 ms to 16, and starting searches from 16 to 10. |
| First arrivals among 64 receptions, not 32 | 0.75 | 2% on `headroom`. |
| Replies placed one by one again. The columns are fetched during the intake. | 0.69 | |
| Signs: one range for each station, and one bin for each reception | not measured | 14% with 4,000 aircraft on one code, below. |

Without the fetching ahead of sources for the sieve, sources for bursts, or the newest leftovers, it takes 4, 1 and 2% more.
The saved lanes of `nation` are 16.5 MB for 19.9, and take a third of the time to write.

**Keeping only low bits.** A waiting reception has 32 bits of network time, and 31 of its stamp. The whole stamp is found again from the newest clock.
Two guards keep an old reception from passing for a new one: a step of over 2 s empties the room, and a reception is dropped if its clock has moved it
by 20 ms. Without the first, all receptions of a reply would come round together, and on GNSS clocks they would fit.

## What failed

| trial | result |
|---|---|
| The first rewrite, with a record of 23 bytes and one of padding | No gain at all. The compiler copied it in two pieces that overlap, and each load waited for the stores before it. That was two thirds of the intake. |
| Runs take turns in the sieve, so that eight or four replies are placed at once and their sources are fetched together | 7% dearer than one by one. I had expected ten replies in a round, and there were 1.7: a few common codes make long runs, in which each reply waits for the one before. It is in the history. |
| The same, with long runs cut into parts | Half of the rounds, no gain in all, and 0.7% more plots, from parts that began amid a reply. |
| Trying first the source that the same station last heard first | It fitted a quarter of the replies, and saved nothing. It is in the history. |
| Skipping four receptions after two failures in the sieve | Half of the failures, and 2%. Not worth a rule. |

## Not built

- **Sparing the plots of Mode S aircraft.** A lane could learn of them from a bulletin, from copies of their frames, or from the calibrator's sample.
  All that it could safely do is rest the source for 2.5 s, and doing so for *every* aircraft had saved 40 ms. Climbers and airports make most
  of the other plots. That leaves about 25 ms for a new path between stages.
- **Leftovers only for tiles with a crowd.** A pooled station serves three tiles, and the stations around a corridor are pooled in all of them. Nothing
  that a lane has tells which tile holds the crowd. It needs word from the tiles, and would save about 40 ms (estimated from a profile).

## Why the cost grows faster than the load

`headroom` has 2.6 times the Mode A/C receptions of `nation`, and they cost about three times as much. It has 3.1 times the plots. And there are no more codes, so more
replies of one code overlap: 2.4 times the sieve's failures, longer bursts, three times the share of the time on sources' signs, and 5.7 times the failed blind searches.

One code on many aircraft, each heard by seven stations, ten times a second, before the last change:

| stations | aircraft | ns a reception |
|---|---|---|
| 100 | 250 | 400 |
| 400 | 1,000 | 420 |
| 1,600 | 4,000 | 420 |
| 3,600 | 9,000 | 490 |
| 400 | 2,000 | 610 |
| 400 | 4,000 | 1,200 |

So a wider network does not cost the square. More aircraft under the *same* few stations still do, from about five for each station, since each source
dates every reception of its stations. All were plotted, and the budget was not reached.

## What stands in the way

Shares of dealing and the Mode A/C lanes, by timers around each phase, at the ratio of 0.75:

| phase | each second | share, % |
|---|---|---|
| decoding, both modes | 4.1 million | 8 |
| calibrating, waiting and sorting | 3.3 million | 13 |
| the sieve | 85,000 replies, and 55,000 failures | 27 |
| its plots, of which the solver is a third | 16,000 | 16 |
| bursts that are left: sources, and the blind search | 52,000 | 23 |
| finding those bursts, and keeping and handing over leftovers | 1.1 million | 13 |

Moving receptions is now a fifth. The rest is some forty functions, of which none has a tenth, and each is mostly mispredicted branches and misses in the
cache on lists of five to fifty. So only fewer replies and fewer bursts would help much:

- A third of the time goes on garbled copies, for 3,400 plots a second. A lane cannot see that a reception overlapped another, since that one is in
  another lane. The gateway can: it has each station's receptions in order. One bit in the block's record would let a lane skip a burst
  in which nearly all overlapped. That is the next thing to try. Marked so in a trial, 40,000 of 53,000 bursts a second had another reception
  within 21 µs at four stations in five. They gave 930 of the bursts' 2,950 plots. How many of those are true was not measured, and pooled stations
  would have to be exempt.
- Every clean reply is placed, so that a stranger is found at once. A door would spare most of them, and doubled that wait.

## The account

Plots a second on `nation` are 19,686 before and 19,606 after. Mode A/C delivered, in %, with the old grouping and the new in one build:

| load | runs, each slightly disturbed | old | new |
|---|---|---|---|
| `rare-aircraft` | 4 | 96.46 | 96.41 |
| `dense-radio` | 2 | 92.40 | 92.68 |
| `peak` | 2 | 99.63 | 99.63 |
| `ordinary-day` | 1 | 88.45 | 88.45 |

In 40 s, `nation` had 11,512 and 11,521 Mode A/C reports, and the same median wait for the first. The share with a height moved by -0.4 to +0.6 point.
All of that is within the noise, so nothing is spent. None of these runs had a wrong Mode A/C report. One more, of `rare-aircraft` with a slightly
older build, had three reports of a second target with no code, 280 m beside a Mode S aircraft. Its cause was not found.
