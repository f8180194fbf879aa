# A maintainer's bundle blocked the way back to 0.4.0

**Found by** an independent tester (a model): `viewer_blocks_the_way_back`.

**How it showed.** 0.4.0's restore said `this certificate names no role`.

**Cause.** It reads every `.crt` that the authority lists.

**Fix.** Those of viewers and maintainers are listed as `.pem`. The upgrade guide also copies the admin folder, which covers a least retention, and such keys that 0.5.0 issued.

**Cost.** 0.5.0 does not list them, and needs `--unlisted` to revoke one.

**Test.** `Roles.TheAuthorityListsTheLesserOnesWhereEarlierReleasesDoNotLook`.
