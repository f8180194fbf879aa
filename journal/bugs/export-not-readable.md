# One odd Mode A/C frame made a whole export unreadable

**Found by** an independent tester (a model): `clients/export_not_readable`.

**How it showed.** `wam solve` refused the export, for the frame `1A34`.

**Cause.** Gateways save the spare bits of a frame, and `receptions.csv` has only octal digits.

**Fix.** Export leaves those bits out. That also serves for frames that are already stored.

**Test.** `OldFolder.ExportLeavesOutTheSpareBitsOfAModeAcFrame`.

**Cost.** The export lacks three bits that carry nothing.

**Rejected.** Refusing such frames, which would break clients that work today.
