# Telling interference from chance, and from our own error

**Problem.** An operator saw only single aircraft with false ADS-B, and a verdict of `adsb_disagrees` that degraded CAT019. So under spoofing the tracker was told to doubt the one sensor
that was right. A claim also had to be 300 m plus five standard deviations off to be false, so one of just 300 m never was.

## One aircraft

The line is halfway between the farthest honest claim and 300 m. Claims in `gnss-attack` are up to 0.8 s old, which is 200 m at cruise, so the honest region reaches 240 m behind the aircraft and 150 m elsewhere.
Where our own error is too large to tell, the comparison is dropped. A first comparison against `sound` withdraws that word, and asks for the next position at once.

## An area

| option | outcome |
|---|---|
| A majority in squares of half a degree, as `adsb_disagrees` has | Not built. At the peak a square holds about 15 aircraft with ADS-B, but far fewer away from airports, and an edge splits a small attack. |
| Any few false neighbours | Not built. With an eighth false, some 250 aircraft, seven in a row meet by chance in about one look of 1,000. |
| **A weighted sum over the 16 nearest** | Chosen. It needs no scale. An aircraft that has just turned weighs three times one that always was false, since chance does not turn neighbours together. |

Stations and aircraft are summed apart, and joined where their circles overlap: terrain shields stations from a jammer that reaches aircraft, so neither may count against the other. A third sum of both finds attacks on a few of each.
The area is nearly the smallest circle, since the mean of the aircraft lies at the busiest airport.

In `gnss-attack` (seed 7) jamming was named after 3 s and spoofing after 4 s, each as one event, and both transmitters within 10 s of a cold start.
[The manual](../docs/interference.md#measured) has the campaign. At 20 stations, five of ten trial attacks (from 3500001) struck one aircraft, which is flagged and is no area.

## Whose error

ADS-B was the only check of a whole picture that is shifted, and that had to stay. So stations earn trust while ADS-B agrees, and pass it on through shared fixes.

| tried | outcome |
|---|---|
| Trust passes once a period, by a majority of a station's reports | It never entered an area that was spoofed from the start: the area's own reports outvoted those at its edge. |
| Trust passes through fixes with four trusted stations | Dropped by reasoning: four leave too little to test a fifth, so a shifted cell could be trusted step by step. |
| **Five fixes with five trusted stations, at once** | Chosen. |

**Cost.** An error of ours over 300 m that begins with no edit, and that calibration does not name, is now called spoofing.

## Outputs

An event is a field of the verdict and no reason, since reasons degrade it and older feeds know no others. That also stores and replays it with no new record.
CAT020 has no item for ADS-B's state, so it is in the special purpose field. CAT021 could carry it in standard bits, but we send no CAT021.
