# Open: the ellipse is too small on one odd network in six

**Found by** `bench/odd_networks.py`.

**How it shows.** Of 297 new draws, 58 held under 93% of reports in the 95% ellipse, and 118 held over 98%.

**Cause.** No one cause covers most.

| kind | evidence |
|---|---|
| Reports are dated 10 to 50 ms late where all clocks are counters, since the quickest link of a file stands for UTC. A fast aircraft is then metres off along its track. | With one fitted delay taken out of each draw, about one in five of the 58 holds 93%. |
| On a coast or on hills the minor axis is too short. | Errors along it are 1.2 to 1.5 stated deviations, and about 0.9 along the major. Probably a whole cell shares its placing error, which is stated as each station's own; that was not confirmed. |
| A wrong survey that is not found, or so few aircraft that one lasting error decides the share. | The worst draws. |

**State.** No fix was tried. A wider ellipse for all would add to the draws that hold too much, and would withhold reports. The next thing to try is to add the cell's placing error to the track's covariance, in every direction.

**Test.** `KnownBug.OddNetworksGiveSmallEllipses`.
