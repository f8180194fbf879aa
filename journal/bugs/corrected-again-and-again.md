# A station that was already corrected spoilt the heights

**Found by** `bench/odd_networks.py`: draws 209, 586, 899 and 927.

**How it showed.** With a faulty station among five to eight, heights were 200 to 400 m off within bounds of 30 to 140 m, long after the station was named. In three of them 0.3.0 was right.

**Cause.** The study of a cell found the same fault every few seconds. Its 24 replies put aircraft 45 m from the calibration by noise alone, so it corrected again, which forgot the
biases and the map of heights. And a track keeps its height as an offset from that map, and went on trusting the offset after the map had gone.

**Fix.** A fault that is in force is corrected again only if the calibration fits worse. A track's offset loses its weight when the map grows vaguer, as it did when the map grew surer.

**Tests.** `KnownSeed.OddNetworks`, `HeightFilter.AnOffsetFromAMapThatHasBeenForgottenIsNotTrusted`.

**Cost.** None was measured: `peak` is unchanged.
