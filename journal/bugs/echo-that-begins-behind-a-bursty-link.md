# An echo that begins behind a bursty link is found late (open)

**Found by** an independent tester (a model): `strait` with `--fault=crane`.

**Recipe.** Among about 120 `beacon` stations, one begins to hear a sector 600 m late. Its link, and three others in ten, deliver in bursts 0.8 s apart. A low aircraft in that sector is heard by it and three others.

**Seen.** Up to 13 reports in a row were 413 m off, stating 8 m. On even links the same worlds had none, and one.

**Cause.** Not found. In the one trace, the fit adopted the echo only 40 s after it began, though its replies misfitted grossly. No fix was tried.

**Test.** None yet.
