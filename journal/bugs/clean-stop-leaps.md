# Open: `seq` leaps in an upgrade if a voter starts late

**Found by.** An independent tester (a model): `clean_stop_leaps`.

**How it showed.** N1 is stopped first and started 11 s after the others. All stopped cleanly, and yet `seq` leapt in 3 of 8
stops.

**Cause.** Ticks that were cut and not sent can be skipped only on the word of all voters, which is awaited for 4 s.

**State.** Open. The leap is safe, and `wam prepare-upgrade` prevents it. Not asking a voter that the cuts call down was
considered: that is only the proposer's view, so such a voter may have sent more, and `seq` would then repeat silently. Two voters' word on
what they have seconded does not bound the third either, since the last voter of an engine publishes alone. Waiting for it would darken the displays.

**No fix is possible** while the old release is 0.3.0. Take two runs. In one, n1 stops. In the other it only stops being heard, goes on publishing
to a consumer, and stops last. The other two disks are the same in both. The first run asks for the next number, and the second forbids it.

**Tests.** `KnownBug.SeqLeapsIfAVoterThatStoppedCleanlyStartsLate`.
