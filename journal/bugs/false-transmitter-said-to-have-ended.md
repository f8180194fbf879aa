# A false transmitter was said to show no sign while it went on

**Found by** a look at the console during `Console.interference`.

**How it showed.** After a step of the clocks, its event had "shown no sign for 5 s", and it counted as a spoofed aircraft.

**Cause.** A report with no velocity was taken for one that moves.

**Fix.** Such a report leaves a false transmitter as it was.

**Test.** `Interfering.ATargetThatStandsWhileItsClaimFliesIsAFalseTransmitter`.

**Cost.** None.
