# What holds a node's memory

**Problem.** A node on `nation` took 1.2 to 1.7 GB, and the aim is 0.8. An earlier look had found no one cause.

jemalloc's own profile (`MALLOC_CONF=prof:true,lg_prof_interval:30`) and its statistics found several. A node of three with a quarter of `nation-attacked`, which has the whole corridor, had 430 to 620 MB in use and up to 815 MB resident.

| holder | MB, just after a checkpoint | at its worst, by count |
|---|---|---|
| the units' results, kept since the checkpoint before the newest | 110 | twice that, just before the next |
| saved states, of two checkpoints | 65 | half as much again while one is fetched |
| blocks of the last 6 s | 36 | 180 on all of `nation` |
| the running engine | about 150 | |
| freed and not yet given back | 60 | 300, after a checkpoint had been written |

Longer ticks had doubled the first row, since checkpoints are counted in ticks. The last row was the saving of a checkpoint, which held it four times: encoded, in the compressor's room, copied out of that, and in its envelope.

| change | what it costs |
|---|---|
| A checkpoint is compressed from the states where they lie, straight into its file's bytes. The format is the same. | Nothing. |
| Results and states of the checkpoint before go 2 s after every live voter has the newest. | A stage that is still catching up from the older one after that starts again from the newer. |
| Beyond 32 MiB, blocks are kept for 3 s and not 6. | A catch-up on a large load reads more from the stores' disks. It already read what was over 6 s old. |

Together they took the largest node from 715 to 554 MB, side by side, in the same CPU. One node alone with all of `nation`, short of processors and so taking in about half, had 620 to 770 MB in use and 865 resident.
**So the aim is probably still missed, by a tenth or more.** A node of a cluster was not measured at full load. Over half of what is left is the running engine. The largest single holder is still the lanes' results, at about 100 MB, which a checkpoint every 4 s would halve for 0.05 core.
