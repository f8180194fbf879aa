# Averaging the receivers of a site

**Problem.** Since [a site counts once](shared-sites.md), really built networks deliver 2 points less en route than 0.6.0, and give 1 to 3 points fewer heights. The guess was that their noise is no longer averaged.

A prototype merged agreeing receivers into one Mode S arrival, at their weighted mean time and place. These are means over the 66 draws of `bench/compare.py real`.

| | en route, % | Mode S with a height, % |
|---|---|---|
| 0.6.0 | 75.7 | 32.4 |
| One receiver for a site | 73.7 | 31.1 |
| Tested receivers averaged, with their clocks' errors taken as one | 73.8 | 31.1 |
| All averaged, with half of those errors shared | 73.9 | 31.2 |

**Not kept.** It gains a seventh of the loss at most, and the gate would have to weigh every averaged receiver's faults.

On nine of the worst draws, two other guesses failed too. A fit that always takes a site's first receiver gained at most 1.6 points of Mode S heights. One that weighs no fault of a single receiver gained 2.3 on one draw and nothing on the rest, where 7 to 25 had been lost on five.
What is left is that 0.6.0 let receivers on one mast test each other, which is what gave its wrong answers. On the draw that lost most heights, its ellipse held 87%, and now holds 96.
