# Two histories with the same epochs were read as one

**Found by** an independent tester (a model): `operator/mixed_histories`.

**How it showed.** An archive, named before the folders of a cluster that had begun again, was spliced with them with
exit 0.

**Cause.** Each folder's last report was held against the first folder's cut, which could be its own.

**Fix.** It is held against every folder's cut, and its lineage against the head's.

**Test.** `TwoHistories.WithTheSameEpochsAreRefusedInEitherOrder`, `TwoHistories.WithNoTickInCommonAreRefusedToo`.

**Cost.** None. After 100 stops the lineage has gaps, and only ticks that both folders hold are compared.
