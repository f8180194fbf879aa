# An unreadable state file was taken for a first start

**Found by** an independent tester (a model). In `stress5/state_option_overwrites_any_file`, `--state` destroyed the record of the joined picture. In `damaged_state_reuses_track_numbers`, one flipped bit passed 134 of 138 numbers to other aircraft.

**Cause.** Whatever could not be read counted as absent.

**Fix.** A file that does not begin as a state file is refused, and so is one in the place of its draft. A damaged one is refused until it is 62 s old, when all its numbers have rested.

**Cost.** After such damage there is no picture for up to 62 s. To go on at once, above the usual reserve, would still reuse numbers in a sky of over 2,047 tracks.

**Tests.** `StateFile.NoOtherFileIsWrittenOver`, `StateFile.OneThatIsDamagedIsRefusedUntilItsNumbersHaveRested`.
