# An empty picture was called operational

**Found by** an independent tester (a model): `feed5/empty_picture_called_operational`. With surveys 200 m apart, 0 of 724 reports were shown, and every CAT019 said operational.

**Cause.** Status was made from the centres' verdicts, and knew nothing of what the feed withheld. A centre that was kept out still made up for a blind one.

**Fix.** Status counts the aircraft that were shown and withheld. ADS-B now decides between such surveys too, so that script gets the right centre's whole picture.

**Tests.** `ChoiceOfCentre.APictureThatIsWithheldIsUnfit`, `AnAreaThatIsWithheldIsUnfitAndTheRestIsShown`, `AdsbChoosesBetweenSurveysThatBothCallItSound` and `AWrongCentreStaysOutWhereTheOtherGoesBlindAndMakesUpForNothing`.
