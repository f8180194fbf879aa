# Status did not warn of a second start on a restored copy

**Found by** an independent tester (a model), by reading.

**How it showed.** Three real nodes were started twice on one copy with one restore's bundles. Both times the warning gave the time of `wam restore`, so a week after that there would have been none.

**Cause.** The command and the nodes' start each mark a break, and only the first was shown.

**Fix.** The later is shown, as in the last line of status.

**Test.** `HealthOfThree.TheWarningOfARestoreIsOfTheStartOnItsCopy`.
