# A loaded tile differed from the original

**Found by** `TimeSources.EditsCostNoClockAndALoadedCopyStaysTheSame`, which is also its test.

**Cause.** Since makes are measured, a settled station's offset goes on being learned. The cache of settled stations, which no checkpoint holds, could then be stale.

**Fix.** Each update clears the station's entry. It costs a look-up.
