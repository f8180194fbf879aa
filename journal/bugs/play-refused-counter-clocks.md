# `wam play` refused a run in the future that had counter clocks

**Found by** an independent tester (a model): `record/play_counter_clocks`.

**How it showed.** Exit 2: "a shift of ... puts a reception before 1970".

**Cause.** The shift is added to `arrival_ns` too, which for a counter is near zero.

**Fix.** An `arrival_ns` that would become negative is left as it is, since a counter's offset means nothing. All that played before is shifted as before.

**Test.** `test_play_moves_a_run_back_further_than_a_counter_has_counted`, in `tests/receivers/test_edges.py`.

**Cost.** A counter that passes the size of the shift during the run seems to restart there. For a run of an hour that is one counter in 6,500.
