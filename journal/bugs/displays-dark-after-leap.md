# After a leap in `seq`, displays stayed dark

**Found by** a reading of the code, and independent testers (models): `clients/future_seq_with_voter_down` and `displays_dark_after_restore`.

**How it showed.** After a restore, displays got nothing for 10 s with all voters up, and by the code for as long as one was down. A `--from-seq` in the future waited for good with a voter down.

**Cause.** A node sent the tick that leapt for as long as it was in memory, and the merger only dialled again. Then the merger needed a refusal from every voter.

**Fix.** A node ends a subscription at a leap, and says where no voter can have the report: in a leap, or in the future. One such answer is enough once
live publishers have brought nothing for 1.5 s. Displays go to the present after that wait whatever the cause, so also if the nodes' disks do not answer.
A file and standard output still wait for a voter that is down and may have the report.

**Test.** `Feed.ALeapIsToldAtOnceThoughAVoterIsDown`, `Feed.ASeqInTheFutureIsAnErrorThoughAVoterIsDown`, `Publishers.OneThatMayNotWaitGivesUpOnAVoterThatIsDown`
and `Publishers.WaitsForAVoterThatIsDownAndMayHaveTheReports`.

**Cost.** With a voter down, displays are dark for about 2 s after a leap. A client of its own that ignored leaps must now connect again at one.
