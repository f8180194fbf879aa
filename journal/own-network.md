# A provider's own network, survey and terrain

**Problem.** In a provider's trial (by a model), `wam sim` flew only over its own maps, three forms of degrees, minutes and seconds were refused, and heights above
sea level passed unnoticed, which put reported heights 40 m low. `wam coverage` could only guess at hills.

| choice | not taken | why |
|---|---|---|
| libtiff reads the terrain, and three GeoTIFF tags place it. Other projections are refused, with the command that converts them. | GDAL or libgeotiff | The same program runs on every station, and those bring PROJ and its libraries. With libtiff, `wam --version` takes 8 ms, against 9 before. |
| The geoid is EGM96 from `proj-data`, read as a plain grid. Four of NGA's check values agree to 0.1 m. | GeographicLib's reader | Debian has no package of its grids, only a script that downloads them. |
| GeographicLib reads angles, once dashes and spaces have become colons. | It alone | It takes a dash for a minus, so `35-54-12` would be -31. |
| Each antenna has a viewshed: the crests along 720 bearings. | Following each path over the grid | The simulator would follow tens of thousands of paths a second. Viewsheds take about 50 ms a station, once. |
| The simulator and the map share that code. | Two versions, as for all other physics | No report depends on it, and a ridge should cast one shadow. A test checks it against a sum done apart. |
| The survey is given, and the true sites lie a metre off it. | The reverse, as on made-up maps | A run's description must equal the user's, so that it can fly into the user's cluster. |

On a sheet of 16 sites with one ridge of 900 m, `small` delivered every due report in 40 s, 24 m off at the 95th percentile. The ridge took 9% off the area covered at 800 m.
The terrain was made up and written by GDAL. No real elevation model was at hand.
