# A report lists a station that did not hear the reply (open)

**Found by** `bench/accuracy.py` (N12; [the earlier work](../sure-receptions.md)).

**How it showed.** 1.44% of Mode A/C reports on two ordinary days.

**Cause.** A neighbour's reception fits the reply's timing, and nothing else tells them apart.

**Tried.** Five used receptions were required amid thick clutter, beside a neighbour, or both. That left 1.44, 1.36 and 1.40%, and as many reports
over 150 m off. It cost up to 0.6 point of Mode A/C delivery, so it was dropped. Whether it leaves fewer reports with under four true receptions was not measured.

**Test.** `KnownBug.AStationThatHeardOnlyAWingmanIsListed`.
