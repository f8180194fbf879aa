# Two limits that the brief allows (N8, N25)

**Found by** a reading of the code, and `tests/faults/run kill-two`.

- Receptions that an overload puts off wait in the agents' spools, which drop their oldest when they are full (N8). They were never acknowledged, and the agent counts them.
- The last replies from before an outage of two voters are reported after it, with their true times (N25). The brief allows delay, and nothing is backdated behind a newer report.

Both stay as stated limits in `docs/`.
