# Reports were left to a single other disk

**Found by** `Simulation.SeedsFrom51`, at seed 85.

**How it showed.** One voter was out of service, the second could not write its reports, and the third then lost its disk. The reports of some ticks were on no disk.

**Cause.** A voter whose writes failed dropped what it held as soon as any other voter's checkpoint had passed it.

**Fix.** It does so only when two others have passed it, or when it holds ten minutes or a million reports.

**Test.** `StoredReports.AreKeptWhileOnlyOneOtherDiskHasThem`.

**Cost.** While one voter is away and another cannot store reports, the second holds up to 300 MB.
