# A stale folder undid an edit at a rebuilt centre

**Found by** an independent tester (a model): `stale_folder_undoes_an_edit`.

**How it showed.** Centre 1 took it, and only centre 2 refused.

**Cause.** A rebuilt centre knows of no earlier edit, and the second was not asked first.

**Fix.** The edit is tried on the second centre's settings before the first is changed.

That did not help a rebuilt centre that was named alone, or whose partner was out of reach. A folder that speaks only of other clusters is now taken if one of its notes is of the very description in force, and otherwise needs `--undo`.
It also notes each description that it has replaced, so that the second centre can follow the first. At first it kept only its own last note, so a folder with none reached one centre and was refused by the other (an independent tester's `first_edit_reaches_one_centre`; `RunAsOne.test_the_first_edit_of_a_folder_with_no_note_reaches_both`).

**Cost.** One more request. A fresh save of one centre, for another that is rebuilt or has missed an edit, needs `--undo` too, since nothing shows which is the later.

**Tests.** `RevisionsAcrossABreak.ARebuiltCentreTakesOnlyAFolderThatBeganWithItsDescription`, `RunAsOne.test_an_edit_that_the_second_would_refuse_does_not_reach_the_first`.
