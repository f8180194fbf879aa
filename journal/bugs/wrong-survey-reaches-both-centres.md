# A wrong survey reached both centres (open)

**Found by** an independent tester (a model): `wrong_survey_reaches_both_centres`.

**How it showed.** An edit that put five of twelve stations 220 m north was applied to both.

**Cause.** The verdict took about 45 s, and the wait was 15 s.

**Fix.** An edit that moves a site by over 30 m is tried for 75 s. Comparing the two pictures would not have shown it: positions stayed within about 50 m of ADS-B. The script failed before and passes now.

**Cost.** Such an edit takes a minute longer.

**Still open.** A sky too thin to show a wrong survey in that time lets it through. Under five aircraft the same edit was fit for 346 of 400 s, and in another sky for all of them. No fixed wait is long enough, since an empty sky shows nothing.
Waiting until each moved station has been tested by traffic was not tried. `KnownBug.AWrongSurveyUnderAFewAircraftPassesItsTrial` is the recipe.

**Test.** `TrialOfEdit.OutlastsCalibrationOnlyIfASiteHasMovedFar` covers the choice of the wait. Only the script covers the whole command.
