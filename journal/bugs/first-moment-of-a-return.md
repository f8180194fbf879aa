# A joined feed missed a slot, or showed one more report of a slip, as a centre returned

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`.

| seed | cause | fix |
|---|---|---|
| 100178 | A centre returned blind, and led because it was the earlier. Until its first look at its stations it seemed to lack none, so the other's report could not fill in. | After a break in its ticks, a centre may lack any station until it has looked. |
| 109169 | One withheld report of a slip replaced the place by which a Mode A/C target is paired. The other centre's target was then taken for its double, and withheld for 12 s. | A target whose last report was not believed is also paired by the last that was shown. |
| 200838 | A centre's report came too late to be shown. Once it led again, its silence for the rest of that slot was taken for doubt. | The other centre may fill such a slot. |
| 204078 | The same, for a report from before the feed started. | So it may a slot that began before a break in the ticks of a centre that followed the aircraft. |
| 305058 | A Mode A/C reply that had been shown from a slip was shown again from the other centre's backlog. The guard against that ended as soon as the slip was undone. | It lasts until the replies of that time have passed. |
| 1157 | After a stall of the feed, a survivor's slip was read and shown before the ticks of the centre that had returned meanwhile. The test had been widened to allow that. | While the sites differ, the preferred centre's ticks wait for 250 ms after a stall. The test allows for no stall again. |
| 101305 | The test was wrong. It allows a slip that was never compared until the other centre's first tick can have come. It reckoned that by the line's delay before the return, and here the line became slow at that instant. | It takes the delay after the return. |
| 306680 | The test was wrong. One of two aircraft flew into an area that was in doubt, and was withheld. Status said unfit, which the test called false because both had been shown in the last 8 s. | A picture is not whole while a right report is withheld in doubt. |

In seed 101305, the feed gets the same ticks up to that report if the centre stays blind and the survivor's edit is right. The report is then due.

**Cost.** 250 ms, once after a stall, while the sites differ.

**Test.** The same, which now always runs the first six seeds.
