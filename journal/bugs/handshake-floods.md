# Handshakes took every descriptor, and delayed every caller (N31)

**Found by** an independent tester (a model): `stress/handshakes_take_every_descriptor`. N31 was known from a reading of the code.

**How it showed.** With a limit of 1,024 files, silent callers left the recording none. A flood that claimed to be no station went ahead of everyone.

**Cause.** Only known clients were scaled to the limit, and the claim of urgency was served at once.

**Fix.** Handshakes and the console's connections get shares of the limit too. Every handshake waits for a turn, and an address with a crowd of them comes last. A handshake may take 15 s, for links that are late both ways.

**Test.** `CallerLimits.LeaveAQuarterOfTheDescriptorsToTheNode`, `Flood.AStationDoesNotWaitBehindAnotherAddressesHandshakes`.

**Cost.** One more turn of the handshakes' loop for nodes and consumers.
