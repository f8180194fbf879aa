# The ellipse was far too small on 16 odd networks of 1,000

**Found by** `bench/odd_networks.py`.

**The test was wrong.** It wanted 93% in every draw. A draw has few independent lasting errors: with up to ten, carrying half of the variance, a perfect ellipse holds under 93% in a fifth of them.
It now wants 93 to 98% pooled over each kind of draw, and under 85% in at most one draw of 100. 0.4.0 had 45 and 66 such draws in two sets of 1,000.

**Fixed.** Errors that a cell shares were stated as each station's own, and the height's error was averaged away. Both now go [through the fix's gain](../gate-on-risk.md#the-ellipse). [A better test for faults that begin](../faults-that-begin.md) took 100 small draws with such faults from six narrow ones to three.
That left 16 of 1,000.

With more frames sampled, and [the map of heights in the gate](../what-the-gate-missed.md), 2 of 956 new draws from seed 11001001 held under 85%. The frames did most: they took 9310182 from 83 to 100%, and 13000045 from 54 to 99%.
Both have about one path a station, so aircraft probably tie their cells. I had meant to model a tie's error anew, and did not.

Seven kinds then pooled to over 98%, so less of each clock's variance is counted. Of the 19 draws that had been under 92%, six then held under 85%.

Then 11 of 1,000 from 11002001 held under 85%. [Three more causes](../errors-by-station.md) were a tie that lagged, air that took up a beacon's height, and faint echoes among few stations.
Three new sets of 1,000 then had 6, 6 and 8 such draws. In the last, disciplined clocks pooled to 98.2%, just over the limit.

**Tests.** `OddNetworks.PooledEllipsesHold`, `OddNetworks.EllipsesThatWereFarTooSmallHold`.
