# What the gate costs

**Problem.** With the [gate on risk](gate-on-risk.md) and the network fit, `wam solve` took 5 to 9 times the CPU of 0.4.0, and `nation` fell behind real time.
The gate was about half of that. The aim was 5% of 0.4.0's engine, or about 1 µs a fix. **It was missed:** from a cold start the gate is now a fifth to a third of 0.4.0's engine.

## Where it went

I took the cause for the 30 to 60 stations that hear a reply on `nation`. A fix there has 14, and `continent`, with 7.5, was dearer. Counters on `continent` showed the cause:

| second after the first fix | fixes | faults that touch a fix | may move it by 30 m | of those, on one station alone |
|---|---|---|---|---|
| 1 | 84,000 | 482 | 152 | 59 |
| 2 | 109,000 | 608 | 110 | 46 |
| 3 | 81,000 | 313 | 37 | 31 |
| 10 | 51,000 | 138 | 9 | 8 |
| 19 | 47,000 | 89 | 5 | 5 |

So there were two problems. The first fits have no replies, and list every prior, just when new tracks want every reply solved. Later, most faults are echoes from sectors that the aircraft is not in.

## What each step gained

CPU seconds in the gate's functions, by `perf`, for `wam solve` from a cold start. Each is one run on a busy machine, where like runs differ by a quarter. Each row includes those above.

| | the peak, 60 s | `continent`, 30 s | `nation`, 30 s | reports |
|---|---|---|---|---|
| all of 0.4.0, for scale | 6.7 | 37 | 64 | |
| before (ea4d7603); the last two are estimated from totals | 15 | 175 | 160 | |
| A sum of magnitudes bounds each fault; sizes share their work (e3cbc07c) | 3.7 to 4.8 | 55 to 67 | 28 | the same, but for rounding |
| Faults of one station in a flat list, as one number; the tail from a table (3dd25286) | 2.9 | | | 4 of 68,854 lost, and 2 won |
| A track bears out the fixes between reports | 2.2 | | | see below |
| The first fits wait 1.5 s for replies | 0.6 less, by itself | 11.6 | 10.7 | the first come 1 s later |

- **Leaving out effects under 1.5 m narrowed 230 ellipses** by over 5%, since many faint and likely echoes add up. Likely sizes are now all kept.
- **A wait of 1 s gained nothing,** and 2 s no more than 1.5. Delivery from the tenth second on was the same with none and with 2 s. Networks of up to 200 stations do not wait.
- **Fixes that the track bears out.** On the 128 known odd networks, with and without that step and the wait: no miss either way, 27 wrong reports for 27, 79.23% delivered for 79.22%, 95.7% in the ellipse for 95.9%, and 44.1% with a height for 44.5%.
  On 200 new draws from seed 21000001: no miss, 8 wrong for 8, 94.10% delivered both ways, 96.7% in the ellipse for 96.9%, and 47.3% with a height for 47.7%.
- **Both small losses were mine.** I had scaled the lasting error with each fix's whole variance, and carried a doubt of the height on to better fixes. A sharper fix now takes the root of that ratio, and a height in doubt clears nothing.
  On 40 of those draws the ellipse went from 95.6 to 96.3%, and heights from 51.9 to 52.4%.
- **One record for each unknown** (67fd2145), with a cheaper exponential, took the gate on `continent` from 12.7 to 11.2 s, side by side, with the same reports.

## An overload that fed itself

On machines of four cores, `nation-attacked` shed load from its cold start, and the gate kept 35% of the computing for 30 s. While load is shed a large region waits four times as long for a fit.
So the first fit, which rules little out, stayed in force, and the gate's cost kept the overload going. A region now does not wait while its replies have grown by half and it has few for each station.

`wam solve --shed surplus 30 --shed reports 10` on 30 s of `nation`, in CPU seconds. The rows ran in pairs, side by side.

| it waits from | the gate | in all |
|---|---|---|
| the first fit | 16.0 | 54.7 |
| 24 hearings for each of its own stations | 10.1, 9.0 | 47.2, 42.5 |
| **24 for each, the rim included** | 6.0 | 41.6 |

## Weighed, and not built

| | why not |
|---|---|
| One bound for a station, as in RAIM | It would pass most places. But the gains for the timed height sum to 20, so most fixes would fail it for the height, and need the full sum anyway. |
| A clearance of 5 s, which would span an en-route slot | It would spare up to a sixth of the fixes that are still weighed. But a track follows each fix after a gap, so steps of 30 m could add up to 100. |
| Stopping once a fix is in doubt | Only 18% of the second second's fixes are, and the size of the doubt needs the likeliest fault of all. |
| Using a verdict again for the same stations | Stations miss replies, so I expect the same set to come seldom. That was not counted. |

## What is left

Cache misses. Each fix is in another place, and reads some 30 lines that nothing has touched since: a covariance for each pair of stations, and each station's lists.
A fix that gives a report, and every Mode A/C fix, is still weighed in full. Lanes that went by area would keep those lines warm, at the price of even load.
