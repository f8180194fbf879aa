# A new centre did not know why a station was disabled

**Found by** a reading of the code, after [the same fault in a restore](restore-forgets-maintenance.md).

**How it showed.** A centre that was made from `wam network save` had the station disabled, with no reason, and its status never called it overdue.

**Cause.** Only the admin folder's copy of the description kept the reasons and end times.

**Fix.** They go with every copy: the saved folder, the new cluster's, and its nodes' bundles. Those of a station that has since been enabled in the folder are dropped.

**Cost.** One more small file in those folders.

**Test.** `EditedCluster.TellsACentreThatIsMadeFromItsDescriptionWhyStationsAreStillDisabled`.
