# The verdict's test failed now and then

**Found by** `Console.verdict`, once on a busy machine.

**How it showed.** After ticks were stopped for 3.5 s, replay gave two NOGO statuses, and the test required three. The same steps alone gave two in 1 of 24 runs, and with 0.3.0 in 2 of 24.

**Cause.** Probably a tick that was under way when the node was paused. It parts the stop into two gaps, and replay rightly gives a NOGO for each whole second of each.

**Fix.** The test requires two, and that no second of the whole replay lacks the status that is due.
In 48 runs of those steps, three had two NOGOs and none lacked one. Leaving out any one NOGO was noticed in 44; the rest probably lie within the rounding of its time.

**Cost.** None.

**Not taken.** A longer stop would have let a replay that drops a NOGO pass.
