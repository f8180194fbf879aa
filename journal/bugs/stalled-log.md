# A stalled log stopped displays and agents, and kept a node from exiting

**Found by** independent testers (models): `clients/stalled_log_stops_displays`, `stress/stalled_log_stops_displays`, `stress/stalled_log_stops_station` and `stress/stalled_log_blocks_exit`.

**How it showed.** With standard error on a full pipe or a stopped terminal, UDP stopped at the feed's next line, an agent never reconnected to its receiver,
and a node ignored SIGTERM.

**Cause.** All but the node wrote the log on the calling thread, under one mutex. The node used spdlog's thread pool, whose destructor joins a thread
that may be in a write.

**Fix.** `net/log.h` is the only way to standard error, for last words too. Its thread is never joined, and an exit waits for it for 1 s at most.

**Test.** `test_no_program_waits_for_its_log` in `tests/receivers/test_feeds.py`.

**Cost.** Levels have no colour on a terminal. A stalled reader loses the lines that it has not taken at the exit.
