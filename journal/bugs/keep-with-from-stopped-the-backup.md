# `--keep` with `--from` stopped the backup

**Found by** an independent tester (a model), with `keep_with_from_stops_the_backup.py`.

**How it showed.** Once a timer's `--from` had expired on the nodes, its runs exited with 2 and added nothing.

**Cause.** The copying knew nothing of `--keep`. Each run first copied again what the last had expired, and only then what was new.

**Fix.** Nothing is copied that `--keep` would delete, and with it an expired start is only a warning. What is new is copied first, so a past that cannot be had never stops the backup. It has no cost.

**Test.** `KeptArchives.ATimerWithAStartAddsOnlyWhatIsNewThoughThatStartExpires`.
