# Which stations to use, when many hear

**Problem.** More receivers made the service worse, if they stood close together. Mode S kept the ten nearest and a sample by a hash of the id, Mode A/C the eight earliest and four more by rank, and a region of clocks those whose turn it was.
With 20 sensors on an airfield, nearly all that were kept stood on it (`airport_sensors_silence_mode_ac`, `airport_sensors_crowd_out_outer_sites`, `a_town_of_receivers_is_never_timed`).

**Chosen.** `solving/station_choice.h`. Each station has one number, worked out when the network is edited: its *spacing*, the distance to the nearest station before it in a fixed order by lot.
One sensor of an airfield then has the distance to the next site, and the others a few kilometres or metres. Spacing over range is about the angle that a station adds, and a fix keeps the stations with the most.

| option | why not |
|---|---|
| Greedy choice by the information matrix, for each reply. | It needs a place before the solve, and a 4 by 4 update for each candidate and each pick. Not built. |
| Drop the member nearest to another, as receptions come. | The result hangs on the order of delivery, and a group would have to carry its members' places. Not built. |
| Farthest-point order, in place of lots. | A station added 1,000 km away could reorder all the rest. By lot, a spacing depends only on stations within 100 km. Not built. |

**A due reply no longer goes ahead on any five stations.** The first five to deliver were mostly on the airfield, and their coarse fix used the reply up.
At first five had to stand apart. That raised the median age at `peak` from 66 to 72 ms, because a station whose nearer neighbour did not hear counts as crowded. Now five or most must.
