# Playing the past in the console

**Problem.** The console remembered ten minutes, and nothing after a restart. An older incident took a shell on a node.

**Chosen.** A node reads its own stored reports, 20 s at a time, on a thread of the lowest priority. They hold the aircraft, the verdict, and whether each station was usable.
They go through the same table of aircraft as live ones, from an hour before. What the node remembers of the last ten minutes only adds to that picture.

**Not built:** computing the ticks again, which would also give each station's clock and each missed update. It would run a second engine beside the live one, from a checkpoint up to 102 s
earlier, and only for this release's recordings whose receptions are still kept. `wam explain` does that on any machine.

A time with no ticks shows an empty map that says so. The nearest picture would hide an outage.

## On a phone, and two small faults

At a width of 390 pixels the box of layers covered the zoom buttons, and the banners left no map. Below 600 pixels the page now scrolls, and the layers and the legend lie under the map.
A second click on *later* was lost, because the link went by the time that was shown, and not by the one asked for. The past drew no coverage and did not say why. `Console.playback` checks all three.

**Zooming with coverage is still slow.** At the peak, a step and two frames took 114 ms at the median, 123 with beacon links, 276 with coverage and 310 with both. The browser had no GPU, and shared four cores with the cluster.
Nearly all of that is inside Leaflet's call, where each cell is a polygon of its own. Drawing the cells on the page's own canvas was not tried.
