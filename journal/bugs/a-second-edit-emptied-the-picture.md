# A slip after the other centre's edit emptied the picture

**Found by** an independent tester (a model): `slip_after_an_unfinished_edit_shows_nothing` and `second_slip_after_a_station_fails_shows_nothing`. None of the right centre's 121 reports was shown. No release had this bug.

**Cause.** An edit counted as tried only once the pictures agreed on a station that it moved, and no dispute stood. A silent station allows neither. So at the other centre's slip both were untried, and neither was blamed.

**Fix.** An edit takes the blame if it moves sites on which the pictures agreed, by over 150 m or by more than any sites differed before.

**Cost.** One centre had all the blame, [until that went by station](both-centres-slip.md).

**Tests.** `ChoiceOfCentre.ASlipIsBlamedThoughTheOtherCentreHasMovedASilentStation` and `ASlipIsBlamedThoughAStationFailedDuringAnEarlierDispute`. `ASmallEditDoesNotTakeTheBlameForASlipThatIsUntried` guards the limit.
