# The simulator: slices, hearing and what `heard_by` means

## Problem

One generator has to write files for the engine, fly live at 1.5M receptions/s, split over machines
for 10M/s, and give the same receptions for a seed in every one of those uses.

## Slices instead of an event queue

A single queue of events in time order is the obvious design, and it is serial. It was not built.
The run moves in slices of 100 ms with two parallel steps: aircraft make signals, then each station
sorts its own, garbles, stamps and queues them. Every aircraft, station and kind of fault has its
own random stream, and each reply's fading is seeded by its sender and time, so neither threads nor
shares change a byte. Tests check both.

The price is at the edges. A signal in a slice's last 120 µs can be garbled by the next slice, so it
waits, and the truth comes out one slice late because `heard_by` is not known until then. Clock
faults begin on a slice's edge.

Measured on a shared 32-core AMD EPYC that was busy with other work:

| run | receptions | wall | CPU |
|---|---|---|---|
| `peak`, 20 s, all files, 8 threads | 2.97M | 0.39 s | 2.6 s |
| `continent`, 20 s, all files, 6 threads | 30.0M | 5.3 s | 25 s |
| `headroom`, 4 s, truth only, 6 threads | 43.4M | 5.5 s | 23 s |

So the continent takes a little over one core, and the headroom load about six, which is why
`--share` exists. I expected the trigonometry to lead the profile. It was a cache miss: 15% of the
time was a station reading a reply that another core had written. Prefetching took 10 s of the
continent from 12.5 and 11.9 s of user time to 10.8 and 11.2 s, in alternate runs.

## Who hears a reply

Pure physics gives about 100 stations for an airliner; the customer states 6 to 12. Taking the
nearest would hand the solver better geometry than it will get. The simulator takes the strongest 6
to 12 after horizon, skyline, a gain for each bearing and two kinds of fading, and garbles afterwards.

I guessed that garbling would take a few per cent. The draw averages 9 stations, and 7.7 remain
usable and intact, because traffic and stations both crowd at the hub. Replies left with fewer than
five, on seed 2:

| scenario | mean heard | under five |
|---|---|---|
| `peak` | 7.7 | 7.7% |
| `corridor-half` | 7.2 | 14.5% |
| `corridor-all` | 6.9 | 19.0% |

Topping each reply back up to six would match the customer's sentence more closely and make the
corridor easy, so it was not done. The same losses left `dense-radio` at 767,000 receptions/s and
`continent` at 1.44M with the first settings; their reply rates were raised until they met their
names (1.00M and 1.50M).

It is still kinder than real air in one way: a station outside the chosen few is not disturbed by
the reply at all, unless the scenario [says so](ordinary-day.md).

## `heard_by`

The file format names the column and no more. A list of ids would let a scorer work out which
stations were usable, at the cost of reading every reception, which is ten times the truth's rows.
The simulator already knows each link's delay and each station's last beacon, so it writes the count
of usable stations. The scorer accepts a list too. If another generator's count includes unusable
stations, its due intervals come out too many, which errs against the engine.

## The poorer clock

The field figures are 12 ns after 2 s and 166 ns after 10 s. A random walk of frequency grows as
t^1.5, which gives only 134 ns at 10 s. Adding a slowly changing ramp of 2.15 ns/s² to a walk of
6.9 ns/s in 1 s meets both, and a test holds it to them.
