# The checker took some promises on trust

**Found by** a reading of the code.

**How it showed.** A `gnss` or `free` station was exempt from `beacon_heard`. Two centres got neither that check nor `no_guesses`, and `slip-and-loss` excused late reports.

**Fix.** The record has the time of each Mode S reply that such a station delivered, and a report needs one besides its own since the stated calibration. That is necessary, and not sufficient.
Under 12 aircraft, mostly Mode A/C, 475 of 0.5.0's 626 reports break it, and none of engine 6's 496. The joined feeds get both checks, and nothing excuses their lateness.

**Tests.** `checker.reports` and `checker.centres` have a doctored record for each.
