# A simulation that can collapse

## Problem

0.6.0 passed every simulated overload, and then gave no report at all on separate machines. The simulation's processors charged a fixed price for each job and each reception. So less traffic always meant less work, and a start cost nothing.

## Options

| where the costs come from | verdict |
|---|---|
| Run the real load | A second of it takes over two of one core, for each copy. |
| A trace of `wam solve`, tick by tick, as in the prototype | Its longest waits were within 20% of the real ones. But the trace is of whole traffic, so shedding can only make it cheaper. That is just the fault that was missed. |
| A few measured figures, and what they depend on (kept) | Clocks settle while the calibrator's sample comes, and are lost without it. Tiles pay for each aircraft that is new. |

The costs follow what the blocks really hold, and not what a cut asks for. One more agent speaks for 250 stations on GNSS, and half of what it sends is of the sample. The figures are [those of 0.6.0's engine](ramp.md#problem), times 1.5 on a typical machine, and machines differ by up to two times.

## What it shows

The share of the traffic that reached published ticks from 10 to 24 s, with a voter lost at 16 s. Seeds 1 to 5, with the same test files on both commits. The accounting of the calibrator's jobs and of confinement changed after the run on 5040e8bf.

| machines | 5040e8bf | now |
|---|---|---|
| six | 11, **0, 0, 0, 0**% | 100% in all |
| three | **0**, 8, **0, 0, 0**% | 75, 100, 59, 35, 59% |

The real runs of 5040e8bf had delivered 5 and 0% on six machines, and nothing on three. No figure was adjusted to get that.

It found a fault of [the new rule](one-rule.md) at once: a cold calibrator's queue drove the capacity to its floor.

## What it leaves out

- Fits, the saving of states, and the corridor's bursts cost nothing. So its waits are too even.
- A node's own thread is late only while the node is confined.
- The figures are fixed. It tests the cluster against an engine that dear, and says nothing of today's.
