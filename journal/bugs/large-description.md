# A description within the limits stopped the cluster

**Found by.** An independent tester (a model): `stress/large_description_never_restarts`,
`stress/large_description_stops_reports`, `stress/full_description_blocks_revocation`.

**How it showed.** Tens of thousands of rows stopped reports for seconds to minutes. With 3.9 MB no epoch ever settled its first
cut. A full description left no room for a revocation.

**Cause.** Neighbours were found by comparing all pairs, inside one tick. Each epoch's first cut carries the description through
etcd, with 1 s for any size. The limit measured all the settings.

**Fix.** A cluster takes 10,000 stations, 2,500 beacons, 5,000 airports and 1 MB, checked only when the description changes.
`nearest_places` sweeps along one axis. A swap gets 3 s more for each MB.

**Tests.** `Membership.ADescriptionThatWouldHoldUpReportsIsRefused`, `Membership.AFullDescriptionBlocksNoRevocation`,
`NearestPlaces.*`. On three busy cores, adding 9,900 stations or 4,900 airports cost 0.2 s of silence.

**Cost.** The limits are lower. The continent has 2,200, 389 and 120 rows.

**Tried.** The lower limit alone. With 1 MB, a restart took 4.5 s on three shared cores, and 16 s with two failed epochs on two
crowded ones, which is why the swap's time now grows.
