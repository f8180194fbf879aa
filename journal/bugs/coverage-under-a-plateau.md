# Coverage was predicted under the ground

**Found by** an independent tester (a model): `coverage_under_the_ground`.

**How it showed.** With no terrain file, 8,539 km² were called covered 500 m under a plateau on which all stations and the airport stood.

**Cause.** A height under the guessed ground had no horizon of its own, but still lay within the stations'.

**Fix.** Nothing under the lowest guess of the ground is in sight.

**Test.** `Coverage.NothingIsCoveredUnderAPlateau`, which failed before.
