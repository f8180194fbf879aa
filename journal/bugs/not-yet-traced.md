# Seen, and not yet traced

None of these has a test yet.

| what | found by | state |
|---|---|---|
| 0.3.0 starts on a folder that 0.4.0 has run on. | an independent tester (a model) | No harm was found. In one run of three real nodes, from 0.3.0 to 0.4.0 and back and forth again with clean stops, `seq` was unbroken and the stored reports equalled the feed. A folder that 0.3.0 refused could not be replayed by it either. |
| An acknowledged reception was on one disk only (N2), and two seeds were never explained (N27). | the simulation, before 0.3.0 | N2 has no seed, and is probably 26019, which was mended. About 7,000 new seeds showed neither. |
| A station's bundle has no network description, so its agent takes itself to be alone: after an outage, hundreds may offer more backlog, and dial sooner, than in the runs with `wam play`. | an independent tester (a model), by reading | Not run, for want of cores. The gateways refuse what they have no room for, so nothing is lost. At 220 stations the spread of the dials is the same either way. |
