# After a start with clocks ahead, nothing was archived or explained

**Found by** an independent tester (a model): `recovery/founded_ahead`.

**How it showed.** The hourly archive said `nothing to add`, and explain said that the present was not in the recording.

**Cause.** The oldest tick's time was taken for the earliest.

**Fix.** Both look up the time's tick, and compare tick numbers.

**Test.** `Archives.AnHourIsCopiedThoughHistoryBeganWithClocksAhead`, `Search.HistoryMayHaveBegunWithClocksAhead`.

**Cost.** None.
