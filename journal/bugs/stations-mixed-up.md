# Two stations with swapped ids cost the reports of their area

**Found by** an independent tester (a model): `field/stations_mixed_up`.

**How it showed.** Both were named, but only 94.3% was delivered.

**Cause.** Whenever the air was learned anew, each path's misfit was cleared with its bias. That left the vote on a beacon to the paths of the
misplaced stations.

**Fix.** A path stays its beacon's witness when the air changes.

**Test.** `ClockFaults.TwoMisplacedStationsDoNotOutvoteTheRestWheneverTheAirIsLearnedAnew`.

**Cost.** None. The script now gets 100%.
