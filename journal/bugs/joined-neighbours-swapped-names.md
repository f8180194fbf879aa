# Two neighbours exchanged names on the joined feed

**How it showed.** After a silence, two close Mode A/C aircraft could exchange ids and track numbers on the joined feed, though both centres had kept theirs.

**Cause.** When both centres withhold both aircraft, neither track counts as followed. The first centre to report again looked for a partner among all such tracks but its own.
So a neighbour needed only odds of 20 to 1, and the partner that the track already had was not weighed at all.

**Fix** (d9194d7f). A new partner must be 20 times likelier than the present one, unless that has ended. A centre that finds an aircraft again under a new id is still matched, since that target has no partner yet.

**Test.** `JoiningAlone.NeighboursThatBothCentresWithheldKeepTheirNames` fails on all 20 of its seeds without the change. With it, seeds 1 to 1,500 of the seeded faults pass, and 1 to 2,000 of the starved centres.
On real processes at the peak, 18 runs of two centres then had one change of a Mode A/C id between them ([the runs](../two-layouts.md#six-nodes-at-the-peak-on-cores-of-their-own)).
