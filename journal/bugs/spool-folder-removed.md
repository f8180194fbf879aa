# A spool folder that was removed was never made again

**Found by** an independent tester (a model): `spool_folder_removed`.

**How it showed.** A later outage of 10 s lost 38,000 receptions.

**Cause.** The agent kept the lock of the removed file, and so never took the folder again.

**Fix.** After a failed write it lets go of the lock if the folder is gone.

**Test.** `Spooling.AFolderThatIsRemovedIsMadeAgain`.

**Cost.** None.
