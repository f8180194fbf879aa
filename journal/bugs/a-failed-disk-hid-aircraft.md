# A disk that took nothing hid new aircraft from a joined feed

**Found by** a reading of the code.

**Cause.** A feed gave only the track numbers that its state file had reserved.

**Fix.** Past the reserve it gives the centre's own number, or its mirror from the top of the ASTERIX source. The next feed begins just above the reserve, so the two meet last.

**Cost.** A number can be reused within 60 s after a failed disk and then a kill, if the next feed cannot write either, or uses up the source. If the disk never took a save, any next feed can. `KnownBug.AJoinedFeedReusesANumberAfterAKillOnADiskThatTakesNothing` shows it.

**Test.** `Joining.ADiskThatHangsCostsNoTrack`. `NoNumberIsReusedHoweverManyTracksWereUnsaved` is unchanged.
