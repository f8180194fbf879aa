# A stale folder undid an edit at a rebuilt centre

**Found by** an independent tester (a model): `stale_folder_undoes_an_edit`.

**How it showed.** Centre 1 took it, and only centre 2 refused.

**Cause.** A rebuilt centre knows of no earlier edit, and the second was not asked first.

**Fix.** The edit is tried on the second centre's settings before the first is changed.

**Cost.** One more request. A rebuilt centre still takes such a folder if it is named alone, or the other is out of reach (`KnownBug.ARebuiltCentreByItselfTakesAStaleFolder`).

**Test.** `RunAsOne.test_an_edit_that_the_second_would_refuse_does_not_reach_the_first`.
