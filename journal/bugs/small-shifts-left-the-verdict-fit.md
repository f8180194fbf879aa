# A picture that was under 300 m off left the verdict fit

**Found by** a reading of the code. Moving the beacons of a simulated airport by 200 m did not show it, since the gate withheld the reports.

**Cause.** Only ADS-B that was called false counted against us. That takes up to 300 m, as an honest claim may lag by a second.

**Fix.** A lag moves a claim only back along the track. So a claim also contradicts a report if it is over 100 m from that stretch. Whose error it is, is decided as for false ADS-B.

**Tests.** `Interfering.AnErrorTooSmallToMakeAdsbFalse…` and `TimeSources.AdsbThatHasAlwaysBeen180MOff…`.

**Cost.** The publisher keeps two more places for each aircraft with ADS-B. A shift along the one heading of all traffic still passes for a lag.
