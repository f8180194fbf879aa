# Seen, and not yet traced

None of these has a test yet.

| what | found by | state |
|---|---|---|
| A voter's kill during a retirement was visible on a loaded continent (N23), and a cold start there puts traffic off (N28). | the independent check of 0.3.0 | The continent was not run again. At the peak, five real nodes on three cores gave 342 ms and 99.3% through such a kill. A cold start puts traffic off in the simulation too, from half load, and that helps: where it did not, reports came after 6.8 s and not 3.6. |
| An acknowledged reception was on one disk only (N2), and two seeds were never explained (N27). | the simulation, before 0.3.0 | N2 has no seed, and is probably 26019, which was mended. About 7,000 new seeds showed neither. |
