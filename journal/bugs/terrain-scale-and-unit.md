# A terrain file's scale, offset and unit were ignored

**Found by** an independent tester (a model): `provider5/terrain_scale_offset_and_feet_ignored`.

**How it showed.** One landscape gave 15,760 km² in plain metres, 40,048 with an offset, and 0 with a scale or in feet.

**Cause.** Neither GDAL's metadata nor the vertical keys were read.

**Fix.** Both are read, and another unit is refused. The list of vertical systems in feet was checked against PROJ's
copy of the EPSG tables.

**Test.** `Terrain.FollowsADeclaredScaleOffsetOrUnit`.

**Cost.** None.
