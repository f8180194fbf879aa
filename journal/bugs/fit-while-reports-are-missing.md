# The verdict is fit while some aircraft go without reports

**Found by** the scenario `bad-stations` (N17).

**How it showed.** An earlier build delivered 87% under a fit verdict.

**Cause.** The verdict knows of faults that calibration has found, and of complete silence. It does not count withheld updates.

**Still open.** It needs a new cause in the stored verdict, and a threshold that sound networks never reach. Neither was tried. The alert
`WamUpdatesMissed` watches the share.

**Test.** `KnownBug.TheVerdictIsFitWhileSomeAircraftGoWithoutReports`.
