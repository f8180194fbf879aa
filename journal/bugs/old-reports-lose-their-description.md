# Reports that outlived their receptions lost their network description

**Found by** a reading of the code.

**How it showed.** After an edit, the oldest reports were replayed, shown and fed with the later description.

**Cause.** Settings were only in the cut that brought them, and in checkpoints. That cut expires before the reports that follow it, and checkpoints go with the receptions.

**Fix.** Before cuts are deleted, the settings then in force go into the file `kept-settings`. An archive takes those of its oldest reports too.
Repeating them in a cut of each span would have reached new nodes by repair, but settings in a cut are a change to consensus, the engine and every consumer.

**Limit.** Repair does not copy the file. A node that is added after the edit lacks it until the reports from before the edit have expired, so a feed that catches up from that node may get the later description.

**Cost.** One small file. While the newest edit is within the retention, cuts are read once more as they expire.

**Test.** `Archives.ReportsThatOutliveTheirReceptionsKeepTheirDescription`.
