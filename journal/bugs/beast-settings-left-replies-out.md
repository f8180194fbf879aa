# The agent did not ask a Beast for all its replies

**Found by** a reading of the code against beast-splitter's source, by an independent tester (a model): section 8 of the audit. It has no script.

**How it showed.** Behind beast-splitter a station passed no Mode A/C. A serial Beast whose switch was set dropped DF0, DF4 and DF5, and might not use RTS/CTS.

**Cause.** Over TCP only dump1090-fa was sent `J`. A serial port was sent neither `g` nor `H`.

**Fix.** Each kind of receiver lists its settings, for TCP and for a serial port. `g` turns a Radarcape's GPS time off for all its clients, so it goes to
no Radarcape, and over TCP to nothing; beast-splitter passes those formats by default.

**Test.** `BeastInput.AsksForModeAcOverTcpAndLeavesGpsTimeAlone`, `BeastInput.ASerialPortPassesEveryByteAndFailsWhenUnplugged`. No real Beast was at hand.

**Cost.** Such stations now send more.
