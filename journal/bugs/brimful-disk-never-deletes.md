# A disk with no byte free never deleted what had expired

**Found by** an independent tester (a model): `storage/brimful_disk_never_deletes`.

**How it showed.** A shorter retention freed nothing on that node.

**Cause.** The new floors had to be written first.

**Fix.** If that fails, the spans are deleted and the floors are written afterwards. A node that is stopped on such a
disk still cannot start until a few kilobytes are freed.

**Test.** `FailingDisk.ADiskWithNoByteFreeDeletesWhatHasExpired`.

**Cost.** For that moment a reader of this folder alone may take what has expired for a loss.
