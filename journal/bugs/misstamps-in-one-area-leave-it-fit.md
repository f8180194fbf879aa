# Misstamps that hide one area's Mode A/C leave the verdict fit (open)

**Found by** a reading of the code, while [the same fault in a whole network](fit-while-no-mode-ac-fits.md) was mended.

**How it would show.** One airport of a large network has five to seven stations, some of which misstamp Mode A/C so that no reply has a place. None of its Mode A/C is reported, and no reason is given.

**Cause.** Replies that fit no place are weighed against the plots of the whole network. Lanes divide the work by code, and do not say where a misfit was heard.

**Recipe.** Give the stations of one outlying airport of `peak` stamps of Mode A/C that differ by microseconds, and run `wam solve`. That has not been run: the test feeds the counts to the judge's tally.

**What was tried.** Nothing yet. Counting by station, in the tiles, would tell areas apart, and needs new trials of garbled traffic for its threshold.

**Test.** `KnownBug.MisstampsThatHideOneAreasModeAcLeaveTheVerdictFit`.
