# What a transponder says is a claim

## The problem

Each field was the last value decoded, kept for ever. An encoder that failed by 4,000 ft gave heights 1,251 m off
with a bound of 34 m. A withdrawn altitude went on climbing. A wild first altitude locked out the right ones. An
aircraft that broadcast 7700 by ADS-B stayed 1200, and ident and the ground bit were not decoded.

The solver hid the altitude's fault. It explained the misfit as noisy timing, and so widened the very height that
would have exposed it.

## Squawk, callsign and flags

| option | verdict |
|---|---|
| The newest reply wins. | Not built. Two boxes that disagree would flicker, and each reply would be news to solve. |
| The surer source wins. | Not built. A change that only ADS-B tells of would wait for the old reply to expire. |
| One statement for each source: a change overrules, and rank settles a lasting dispute. | Chosen. One template serves six fields. |

Register 2,0 is known only by its first byte, so another register might withdraw a callsign. In two real captures,
all 53 such replies among 518 Comm-B were legible, and no rule was added.

The unsolved replies are screened by 16 bytes of raw words, as before, which now hold four sources. In a profile of
`peak` that screen took 3.0% of `wam solve`, against 2.3%.

## Altitude

A filter for each source would halve the data of each, and a filter for each rival needs a rule for which is which.
Instead there is one filter for the claim, one for the timing alone, and one number: how far away the other
credible place is. Jumps, disputes and contradictions all set it, and the timing clears it.

Each row adds to the last. The faults are seeds 1 and 2 of `transponder-faults`, with about 2,250 stated heights
each under a false altitude. *Gross* is over 150 m and twice the bound. Sound traffic is seed 4 of `bad-weather`.

| step | gross heights, seed 1 | seed 2 | sound reports that lose their altitude |
|---|---|---|---|
| Before. | | 544 | 0 |
| The check at four standard deviations, and a second solve with no height when a fix is strained. | | 41 | 21 |
| A surprising altitude loosens the check, and timing alone needs a height from most fixes. | 49 | 32 | 20 |
| A jump is 61 m and not 90 m; more replies are solved while in question; the bound covers the timing. | 13 | 30 | 32 |
| The first 61 m of a contradiction are forgiven. | 13 | 32 | 20 |

## What went wrong on the way

- Aircraft on the ground got heights of 314 m, give or take 128 m. Near the stations' plane a fix has a height only
  if it strays upwards, so the mean of those is no height at all.
- For the same reason a low aircraft in doubt could never clear itself, so its replies are solved again at the
  claimed height. Feeding those readings to the timing's filter was wrong: they lean towards the claim, and gave
  740 m for an aircraft at 400 m. Even in the check, sixty vague ones added up to a false acquittal.
- Solving more replies made the check surer than standing errors allow. One sound aircraft lost its altitude for a
  whole run, to a timing 164 m off. Hence the last row.
- With no traffic to learn the map from, its 500 m of error hid a stuck altitude. The bound is therefore widened by
  the timing against the stated height, in which the map has no part.

## What is left

The gross heights are nearly all of altitudes 450 to 800 ft off, at aircraft whose timing is too poor to tell. About
one in nine heights under a false altitude lies outside its bound. The vertical rate in ADS-B would expose a stuck
encoder sooner, and was not tried.
