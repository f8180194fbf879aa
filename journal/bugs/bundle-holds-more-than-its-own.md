# A bundle kept another holder's keys, or replaced a survey

**Found by** an independent tester (a model): `operator/bundle_with_two_holders`, `stress/bundle_keeps_other_keys`, `operator/bundle_overwrites_survey`.

**How it showed.** A consumer's bundle that was written to a used folder still held the operator's or a node's keys. A node's bundle written to the working folder replaced the operator's own `stations.csv`.

**Cause.** The folder was only checked to be of this cluster, and a description with a revision note was taken for a bundle's, though `apply` and `save` write that note too.

**Fix.** A folder that has any other holder's keys is refused. So is one that has a description and no keys, since a bundle gets its keys first. The first fix went by the names of folders, which two consumers share; `bundle_replaces_other_holder` showed that, and the certificate's name now counts too.

**Test.** `Keys.ABundleTakesOneHolderAndNobodysSurvey`.

**Cost.** A script that issued several holders into one folder must give each its own. One test did, and now uses two.
