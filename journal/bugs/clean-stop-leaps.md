# Open: `seq` leaps in an upgrade if a voter starts late

**Found by.** An independent tester (a model): `clean_stop_leaps`.

**How it showed.** N1 is stopped first and started 11 s after the others. All stopped cleanly, and yet `seq` leapt in 3 of 8
stops.

**Cause.** Ticks that were cut and not sent can be skipped only on the word of all voters, which is awaited for 4 s.

**State.** Open. The leap is safe, and `wam prepare-upgrade` prevents it. Not asking a voter that the cuts call down was
considered: that is only the proposer's view, so such a voter may have sent more, and `seq` would then repeat silently.

**Tests.** `KnownBug.SeqLeapsIfAVoterThatStoppedCleanlyStartsLate`.
