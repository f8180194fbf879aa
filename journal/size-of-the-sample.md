# How large the calibrator's sample is

**Problem.** The sample went by the count of all stations: one frame in 16 from 801 on. That suits `nation`, where a station hears 4,000 receptions a second. Under a thin sky it left a free clock one reply a second.
Listing 600 distant stations beside 220 free ones cut delivery from 97 to 15% (`distant_stations_silence_free_clocks`).

| option | |
|---|---|
| Count the stations within some range of each | Not built. `nation` has as many stations to the square kilometre as the peak, so its sample would be four times as large. |
| Count each connected group | Not built. It mends the script, and not 1,000 free stations that are really there. |
| The calibrator asks for what it lacks | Not built. Blocks are sorted before it sees them, so it needs a loop through the cuts. |
| Go by a block's mean | Not built. A busy area would hide a quiet one. |
| **Go by the station's own batch** | A `gnss` or `free` station has one frame in 4 while its batch has under 8 receptions, and one in 8 under 16. The samples are nested, so a busy neighbour's replies are among them. It needs no state. |

A network whose stations all need beacons, or that has up to 400 stations, is sampled as before.

| delivered, %, seed 7001 | before | the batch's rule | and regions leave out stations 450 km from any that is declared |
|---|---|---|---|
| 220 free stations, with 600 distant ones listed. Alone they deliver 96.9. | 15.1 | 88.4 | 96.1 |
| 1,000 free stations, 500 aircraft | 0 | 81.5 | |
| 1,000 `gnss` stations with no beacon, 500 aircraft | 90.7 | 99.7 | |

**Wrong guess.** That the sample was the whole cause. The distant stations also took seats in the regions, and drew their rims away.

**Cost.** The last row's calibrator takes 82 ms a second for 56, and the whole engine less, since fewer faults stay open. While traffic is put off, batches are small, so up to a quarter of what is let in joins the sample that is always kept.
