# Halfway through an upgrade, status called the old centre dead

**Found by** an independent tester (a model): `new_status_calls_the_old_centre_dead`. No release had it.

**How it showed.** The new `wam status` said that a fit centre of 0.5.0 could not take over, and did not name the difference in release.

**Cause.** [The refusal to judge nodes of another release](one-new-node-hides-a-serving-cluster.md) threw away the sample of their feed, by which such a centre is judged.

**Fix.** It is refused only if its feed did not answer either.

**Test.** The script, which needs the old program. `TwoCentres.OneOfAnotherReleaseIsJudgedByItsFeed` covers only what is made of the sample.
