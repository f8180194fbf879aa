# GeoJSON lines dived to 0 m

**Found by** an independent tester (a model): `geojson_drops_aircraft_to_sea_level`.

**How it showed.** GDAL, and so QGIS, put 55 of 634 positions at 0 m.

**Cause.** A position with no height had two numbers, in a line whose others had three. GDAL fills in 0.

**Fix.** Such a line has two numbers throughout, and its heights go in the property `heights_m`. Cutting it wherever a height comes or goes would have left many tracks in pieces.

**Cost.** Between a third and two thirds of the lines in a short run lose their third coordinate.

**Test.** `Writer.GeoJsonGivesNoLineWithAHeightAtOnlySomePositions`.
