# Sparse reports were scored as chatter

**Found by** `Receivers.TwoCentresMakeOnePicture`, whose case `ahead` gave over 1.2 reports an interval in one run of ten.

**Cause.** Mostly the scorer. Mode A/C replies come only as radars sweep by, so many grids miss none of an aircraft's reports. The scorer took the first of those, which may put into one slot the reports of two. The class has only about 55 intervals in this run. In 16 runs the joined feed scored 1.09 to 1.19. The second centre's own replay, which had no fault and no join, scored 1.09 to 1.21.

The join added one report in 2 of those runs. A centre that had just become the preferred one could serve a slot that the other had served.

**Fix.** For this figure alone, the scorer takes the grid with the fewest second reports, of those that miss least. The same 16 feeds score 1.00 to 1.09. The limit and every delivered share are unchanged. The joiner serves no slot twice.

**Tests.** `DueIntervals.SparseReportsOneToASlotAreNotTakenForChatter`, `DueIntervals.SparseReportsThatNoGridPartsAreChatter`, `JoiningAlone.AChangeOfCentreServesNoSlotTwice`.
