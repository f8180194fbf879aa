# A disk of a lost history wins if clocks were wrong (open)

**Found by** an independent tester (a model).

**How it showed.** Two clocks were 1 h fast at a cold start of the first history, or 1 h slow at a new founding, and were then set right. A node returned on its old folder. The others then held none of about 34,000 acknowledged receptions, in 4 of 4 runs.

**Cause.** An epoch is numbered by the middle clock of its founders, and the higher epoch wins whatever its lineage.

**Not fixed.** No fix has been tried. Nodes would have to refuse cuts of another lineage, which changes the rules of consensus, and there was no time to test that.

**Test.** `KnownBug.ADiskOfTheLostHistoryWinsIfClocksWereSlowAtTheNewFounding`.
