# An assessment counted ground vehicles in upper airspace

**Found by** an independent tester (a model): `provider5/assess_counts_ground_vehicles_in_upper_airspace`.

**How it showed.** An empty volume above 70,000 ft had 3,700 reports, and a verdict.

**Cause.** A target with no level counted at every level, and `on_ground` was ignored.

**Fix.** On the ground, by its reports or its own replies, a target is at 0 ft. A report with no level takes the nearest that has one. A target that still has none counts for no volume with levels, and its missed updates can leave a measure `not_shown`.

**Cost.** Aircraft with neither an altitude nor a height add no samples to such a volume.

**Test.** `Assess.TargetsOnTheGroundOrWithNoLevelAreNotInUpperAirspace`.
