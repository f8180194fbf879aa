# Open: reports are late, and stop, while all links between nodes are nearly full

**Found by** an independent tester (a model).

**How it showed.** The peak needs 6 to 7 Mbit/s on each link between two nodes. With 8 Mbit/s on all, 985 reports were late, at up to 2.4 s, and there were 2.5 s of silence. With 4 Mbit/s there were 10 s.
With 20 Mbit/s none was late. Nothing is lost, and it ends with its cause. 0.3.0 gave 15 s of silence.

**Cause,** by reading. Traffic is put off only while processors are busy, since that mends no other lag. Full links are an exception that the `Shedder` does not know of, so it only sheds whole ticks, from a lag of 700 ms.

**No fix has been tried.** It needs a sign that tells full links from an engine that is stuck and idle, where nothing must be put off.

**Test.** `KnownBug.LinksThatAreAllFullStopReportsForSeconds`.
