# A new agent misdated a Radarcape's first frames

**Found by** an independent tester (a model): `agent_restart_misdates_radarcapes`.

**How it showed.** The receivers' time was a second ahead of UTC, as their status said. After the agents restarted, up to six reports were 235 m off.

**Cause.** Until the first status, the agent took the stamps for UTC.

**Fix.** The first frames wait for a status, or for 1.5 s where none comes.

**Cost.** After an agent's start, up to a second of a Radarcape's frames comes late. An agent that is killed in that second loses them, as if it had never started (`radarcape_first_frames`).

**What failed.** Frames that had waited were still read as GPS time where the status named the counter. They are read again (`BeastDecoder.TheyAreReadAgainIf…`).

**Tests.** `BeastDecoder.ARadarcapesFirstFramesWaitForItsStatus` and `TheyDoNotWaitLongWhereNoStatusComes`.
