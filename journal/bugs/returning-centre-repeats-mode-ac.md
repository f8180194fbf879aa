# A centre that returned beside a wrong survivor repeated Mode A/C replies

**Found by** `TwoCentres.AreNeverWorseThanTheBetterOne`, once a second reader (a model) had called it too weak. It had excused 2 s after any fault, checked neither repeats nor rising times, and left out deaths of under 300 ms.
It now excuses a wrong report only until word of the other centre's return could have come.

**How it showed.** In 10 seeds of 490, a reply that had been shown at a slip's place came again at the right one, under a new id. In one, a slip was shown after the other centre's stations were back.

**Causes.** Only places pair Mode A/C targets, so nothing tied the two. And a station counted as lost until its centre's next status.

**Fix.** While the sites differ, an unpaired Mode A/C report is left out if the other centre has shown a later one with any of its stations. A station is back with the first tick that says so. The other centre fills in after a break of 125 ms in the ticks, where it took 250.

**Cost.** While the sites differ, a Mode A/C target that only fills in may begin 1.3 s later.
