# A Mode S aircraft whose address is garbled is a Mode A/C target at first (open)

**Found by** `bench/accuracy.py`, on the second generator (N10).

**How it showed.** An aircraft has an id with `~` until a Mode S reply is placed. Three runs of the second generator's `dense_radio`, from seed 1700001,
have 7 second targets. The one that was traced is of this kind.

**Cause.** Until a Mode S reply is heard, nothing tells it from an aircraft without Mode S.

**Tried.** [Probation](false-mode-ac-targets.md) left all 7.

**Test.** `KnownBug.AModeSAircraftWhoseAddressIsGarbledIsAModeAcTargetAtFirst`.
