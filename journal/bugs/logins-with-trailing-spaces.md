# A logins file with a space at the end of a line was refused

**Found by** an independent tester (a model), with variants of each input file.

**How it showed.** The node said that plain passwords are not taken, of a line that held a sound hash.

**Cause.** Only a carriage return was taken off the line.

**Fix.** Spaces and tabs are too. No hash ends in one, so it costs nothing.

**Test.** `LoginFile.SpacesAtTheEndsOfLinesChangeNothing`.
