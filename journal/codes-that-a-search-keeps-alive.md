# Codes that a search keeps alive

**Problem.** On seed 7, `nation-attacked` had five wrong Mode A/C altitudes, and `rare-aircraft` one wrong altitude and one wrong squawk. 0.6.0 had none there. Seven further runs of crowds had two more wrong altitudes.
A temporary log of every update was laid beside the truth. I found no cause in this release's changes: the rules below were in 0.6.0 too.

**The kind.** A search takes only the receptions that hold the code which it seeks, and the code is then read from those. Where a hundred replies overlap, enough receptions gain any pulse. So a wrong code is found again and again.

| run | what happened | change |
|---|---|---|
| `rare-aircraft` 7 | An aircraft descended from 5,300 ft, and kept the pulse that it had dropped. The code is a reflected one, so it read as a climb. The true level was allowed for until it was 500 ft away, and then 5,600 ft was stated for 4,900. | A level that is open stays so until a clean reading rules it out. |
| `rare-aircraft` 7 | 7600 had been changed to 7000. The pulses that garbled receptions had in common were 7600 again 20 s later, and that was stated. | Only a station's exact reading renews a squawk. |
| the first, and `nation-attacked` 12 | A lane's plot read the true code at five to nine stations. It was thrown away, since the search had found that reply first. | Such a part of a code goes to the filter, and overturns an altitude. |
| `nation-attacked` 7 | The squawk 0060 reads as -1,100 ft, which was the mirror image of the true height. The track went under the sea, and the timing fitted there. | With no squawk, the timing bears out no altitude under the sea. No small test reproduces this. |
| `dense-radio` 13 | Both codes were altitudes, and mirror images. A search's receptions, which suited the track's wrong height, refuted the true one. | At the other height, one more of a search's receptions may be left out. |

Of those nine wrong reports, the one of `nation-attacked` 12 remains: 4,200 ft for 1,200 at second 6, when its two clean plots did not fit the track's wrong height.
Twelve runs with 75,000 Mode A/C reports lost 0.2% of their altitudes, and no squawks or delivery.

**Failed.** Ruling out an altitude that lies under the ground. All that is known of the ground is 1,000 m below the lowest site.

## Squawks on `free-running`

They fell by 2 points because the test for a merged pair fired for lone aircraft. A station's mean residual spans 30 fixes, and so held the errors of clocks that were still being learned, but was judged by their present error.
It is now judged by the mean error of those fixes, which gives back 0.8 point. Allowing the whole stated error gave back all, and showed the sum of two squawks in `CloseAircraft.…WhereClocksAreLessSure`.
