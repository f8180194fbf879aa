# Reports that outlived their receptions lost their network description

**Found by** a reading of the code.

**How it showed.** After an edit, the oldest reports were replayed, shown and fed with the later description.

**Cause.** Settings were only in the cut that brought them, and in checkpoints. That cut expires before the reports that follow it, and checkpoints go with the receptions.

**Fix.** Before cuts are deleted, the settings then in force go into the file `kept-settings`. An archive takes those of its oldest reports too.
Repeating them in a cut of each span would have reached new nodes by repair, but settings in a cut are a change to consensus, the engine and every consumer.

At first repair did not copy the file, so a node that was added after the edit lacked it, and so did the cluster once every disk had been replaced. A node whose cuts reach its floor now asks for the settings in force there, and looks again once in a span.
Only a node with no earlier cuts answers, since another may lack a cut that changed them. A dead node is not awaited, because 0.5.0 kept none.

**Cost.** One small file. While the newest edit is within the retention, cuts are read once more as they expire.

**Tests.** `Archives.ReportsThatOutliveTheirReceptionsKeepTheirDescription`, `Floors.KeepTheSettingsOfTheOldestReportsThoughEveryDiskIsReplaced` and `SettingsThatNoNodeKeptAreNotAwaitedFromADeadNode`.
