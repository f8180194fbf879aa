# A list of folders in `PROJ_DATA` hid the geoid

**Found by** an independent tester (a model): `audit5/proj_data_list_hides_the_geoid`.

**How it showed.** `wam network check` said to install `proj-data`, which was installed.

**Cause.** The list was taken for one folder.

**Fix.** Each folder is tried in turn.

**Test.** `Geoid.IsSoughtInEachFolderOfProjData`.

**Cost.** None.
