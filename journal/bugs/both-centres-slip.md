# A slip was shown while the other centre was blamed for another area

**Found by** a reading of the code.

**How it showed.** One centre misplaced its western sites, and then the other all of its own. The joined feed showed positions 500 to 1,000 m off, even against ADS-B.

**Cause.** There was one blame for the whole network, and that one centre was to blame was taken to show that the other was right.

**Fix.** Blame goes by a report's stations. ADS-B's votes are kept for each. A centre is acquitted only with the description that it then had, and not on sites that it moves by over 75 m afterwards.
A report that ADS-B refutes while it bears out the other centre's is never shown.

**Cost.** Where sites differ and only ADS-B has decided, an area with no ADS-B shows neither centre. The state file is of version 5.

**Tests.** `SlipsOfBoth`, `ChoiceOfCentre.AdsbChoosesInEachAreaBetweenSurveysThatWereAlwaysWrong`.
