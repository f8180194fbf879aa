# ASTERIX's position in the plane leapt as an altitude came and went

**Found by** an independent tester (a model): `plane_position_jumps_without_an_altitude`.

**How it showed.** 300 km from the reference point, 30 of 599 values of I020/042 were over 150 m from the track's others, and up to 475 m, with a stated error of 10 m.

**Cause.** Positions were projected from their height, or from the ellipsoid if they had none. The two differ by the height times the distance over the Earth's radius.

**Fix.** The point on the ellipsoid is always projected. Leaving the item out was rejected, since a display that uses only the plane would lose every aircraft with no altitude.

**Test.** `Asterix.ThePlaceInThePlaneDoesNotLeapWhenTheHeightIsNull`, which failed with a report that has no flight level either.

**Cost.** A display that undid the projection with the height must stop using it. The changelog says so.
