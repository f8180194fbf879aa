# Keeping the clocks

**Problem.** Beacons send at unknown times, each is heard by a dozen stations at most, and time has to
pass along chains of them. Every node runs this stage serially, for up to 2,200 stations, so its cost
must be linear. It must start from clocks that may be anywhere, and survive any one of them going wrong.

I read the README of mutability/mlat-server (clock models from the relative arrival times of reference
messages), and the abstract of Etzlinger, Wymeersch and Springer, "Cooperative Synchronization in
Wireless Networks" (arXiv 1304.8029), which estimates all clocks jointly by passing messages.

## Four methods

Commit d7ae95a has all four in `tests/calibration/compare_methods.cc`. Stations are on a 40 km grid
with 20 ns of noise, and beacons send every 0.4 s. The figures are the root mean square of the error
between two clocks, from 10 s to 30 s. The rivals were told which transmission each reception was of,
and the true noise and wander, and got receptions at once. Ours had to find all that out over links of
10 to 80 ms, and its cost includes everything else that the stage does for beacons.

| method | good clocks, 40 km | 160 km | hobby clocks, 40 km | 160 km | core at 220 | at 440 | at 2,200 |
|---|---|---|---|---|---|---|---|
| One dense Kalman filter | 8.5 ns | 8.7 | 14.6 | 15.3 | 11% | 120% | not run |
| A filter for each pair, joined along a tree | 12.1 | 16.8 | 21.7 | 30.9 | 1.1% | 2.7% | 15% |
| A filter for each station, against its neighbours, from the true start | 8.6 | 9.2 | 14.8 | 17.0 | 0.02% | 0.05% | 0.14% |
| The same from clocks 3 ms off | 20,139 | 73,842 | 5,409 | 19,698 | | | |
| **A cell for each beacon, and one fit over the cells** | 12.5 | 13.4 | 19.7 | 20.3 | 0.3% | 0.8% | 4.8% |

The dense filter is the bound, and grows with the cube. The tree's error grows with distance, because
it ignores loops, and one bad pair would move everything behind it.

I had guessed that the filter for each station would drift apart along chains. It does not: once right,
it is nearly optimal, and by far the cheapest. But it only diffuses errors, so it cannot get from
milliseconds to nanoseconds, and the same would hold each time two islands join. It needs a global
solve beside it, a rule for when to use which, and something else again to name islands. Cells give
all of that in one mechanism, need no geometry, and keep a bad beacon's error in one place. The price,
with 20 ns of receiver noise on top, is an arrival error of 21.9 ns where 20.9 is possible. A filter
for each station behind the stitching could win some of it back. That is not built.

## What failed

- **Cauchy weights alone in the fit.** With one seed all was well. On eight seeds of `clock-faults`, the
  p95 arrival error was 2.7 ms and 0.87 ms on two of them. My reading: a station with two receivers had
  locked on a different clock in each of two cells, and joined them first. Good bridges came later, looked
  like outliers, and their milliseconds were learned as fixed path errors.
- **Huber weights alone** cured that, but a gross bridge then pulls for ever, and along a loop of beacons
  it bent the whole map by 900 ns. Now a bridge keeps its pull only if a second one agrees with it.
- **Counting receptions that nobody else heard,** to find two receivers on one stream. It named four sound
  stations in four runs of `late-links`, where a prompt station is alone until its neighbours catch up,
  and missed real ones. Now the stray receptions must fit a second clock, by the same pattern search.
- **Trusting agreement.** Stations that are wrong together confirm each other: 1% of arrivals stayed 1.5
  to 3.4 ms off. A leap second in one make of receiver would do the same. A minority now searches for its
  pattern among the majority's transmissions.
- **A fixed wait of 140 ms for sampled replies.** With every link 0.1 s slower nothing was learned, and
  only 63% to 83% of reports had a height. The wait now follows the links, and 99.9% have one.
- **Choosing among periodic fits by delivery times.** After a start with backlogs, the true transmission
  had not come yet, and stations locked whole periods off, for good. Stamps that could be UTC must now
  agree for the first 2.2 s of a search. Free-running clocks have no such guard.
- **A wrong guess.** Free-running stations were named `clock_jumped` with no fault planted, and I slowed
  the wander estimate to stop it. The three that I then traced had stepped by 2^48 ticks: real wraps.

## A test that asked too much

One test world has oscillators with 40 times a hobby receiver's wander, and asked that nobody be blamed.
One station was. Its trace shows a quiet clock whose rate then moves by about 100 ns/s, which is the size
of the jumps in drift that must be named. Giving all filters more room stopped it naming 100 ns steps, and
did not stop this. For a time that world allowed two stations to be named. Since jumps are [weighed against
wander](clock-jumps.md), it allows none again.

## Cost

The profile is flat: no function has over a tenth of the stage. Run in a loop, it takes 18 ns for each
reception at 220 stations and 31 ns at 2,200; cache misses and replanning the graph make up the
difference. With all periodic work in one tick, the longest at 2,200 stations took 10 ms, and 6.9 ms once
it was spread over three.

## The clocks against the truth, before the fit

Once `scripts/test` has built the bench:

    build/wam sim SCENARIO --seed S --seconds 60 --out DIR
    build/tests/calibration/calibration_bench DIR

The bench compares each calibrated Mode S arrival after the first 10 s with the truth. The errors
include receiver noise and echoes. Worst of seeds 20001 to 20010, and faults over all ten:

| scenario | arrival error, p68 | p95 | p68 in stated sigmas | UTC error, p95 | height from altitude, p95 | faults named within 10 s | sound stations named |
|---|---|---|---|---|---|---|---|
| `peak` | 19.4 ns | 41 ns | 1.00 to 1.02 | 0.33 ms | 26 m | 16 of 16 | 0 |
| `late-links` | 19.5 ns | 42 ns | 0.98 to 1.02 | 0.38 ms | 26 m | 16 of 16 | 0 |
| `clock-faults` | 20.4 ns | 44 ns | 0.99 to 1.01 | 0.54 ms | 26 m | 425 of 452 | 0 |
| `bad-weather` | 26.1 ns | 124 ns | 0.87 to 0.93 | 0.33 ms | 40 m | 16 of 16 | 0 |
| `free-running` | 36.9 ns | 73 ns | 1.02 to 1.04 | 14 ms | 27 m | 50 of 50 | 1 |

Of the 27 faults that were named late or never, 16 were jumps in drift, 9 were steps, one was a wrong rate and one a
station's height in feet. [The limits](../docs/calibration.md#limits) say why. The rows other than `clock-faults`, and the costs, are of release 0.2.0.

The bench prints the cost too. For 20 s of `peak` and of `continent`, seed 41, on one core of a
busy AMD EPYC server:

| | 220 stations | 2,200 stations |
|---|---|---|
| CPU for each reception of the whole traffic | 29 ns | 43 ns |
| longest tick | 0.6 ms | 6 ms |
| saved state | 0.40 MB | 3.9 MB |
| share of receptions that every node needs | 3.4% | 3.5% |
