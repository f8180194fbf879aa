# A standing fault got a later date, and an ended attack seemed to go on

**Found by** an independent tester (a model), in the console.

**How it showed.** After a stop of the stations and a restart of each node, a station's fault had a later date. GNSS "is jammed" was said for over 10 s after an attack, of "0 stations".

**Cause.** Only each console's memory carried a fault's date through silence. An event had the same words for the 10 s that it outlasts its evidence.

**Fix.** Calibration keeps the date until the site has been sound for 30 s, so every node has it. An event with no evidence for 3 s says so.

**Tests.** `Diagnosis.AMisplacedStationKeepsItsDateThroughADropout`, `Diagnosis.AnUnstableClockKeepsItsDate…` and `RecordedAttack.IsSaidToGoOnOnlyWhileItShows`.

**Cost.** A station that passes from one standing fault to another keeps the first date.
