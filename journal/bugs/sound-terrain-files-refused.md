# Sound terrain files were refused

**Found by** an independent tester (a model): `provider5/ordinary_terrain_files_refused`.

**How it showed.** Sparse files were called damaged. An alpha band or a sea floor was refused. The printed remedy failed
for Float32 in UTM.

**Cause.** An omitted tile was read from offset 0. The remedy cast the value for no data to Int16.

**Fix.** An omitted tile has no data, an alpha band is passed over, and a sea floor is raised to sea level. The remedy
asks for Float32.

**Test.** `Terrain.MayBeSparseOrHaveAnAlphaBandOrASeaFloor`. Only the script tries the remedy, as that needs GDAL.

**Cost.** In a file with a sea floor, land below sea level is raised too.
