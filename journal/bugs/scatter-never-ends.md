# Stations that had scattered were never let back in

**Found by** a new world: `bench/scenarios/most-scatter.toml`, seed 62061. Six stations of nine stamp at random for 11 s. 0.6.0 gave reports again 4 s after that, and 0.7.0's first builds never did.

**Cause.** The fit had adopted a scatter of 600 m at all six. A new reply was first placed by the stations that do not scatter, and dropped if that failed. With three left it always failed, so the fit kept its 58 old replies for good.

**Fix.** Where under four are steady, all place the reply. Reports are back some 5 s later than 0.6.0's. One of the run's is over 150 m off, where 0.6.0 has none; that is not traced.

**Test.** `KnownSeed.StationsAreLetBackInAfterMostHaveScattered`.
