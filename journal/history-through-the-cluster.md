# Reading history through the cluster

**Problem.** Beyond three nodes no folder holds every block. On one node of five, `assess` and `archive` failed, and the manual's answer was to mount every disk on one machine.
Worse, `add-node` ended the hourly backup with no word (`a_fourth_node_ends_the_backup`).

## Where to cut

| option | for | against |
|---|---|---|
| Nodes answer questions about history: cuts, blocks, reports. | Each block crosses once. | The rules for forks, floors, holes and archives would be written again, and nodes would unpack. |
| Nodes run the commands. | Little traffic. | An assessment takes a gigabyte and minutes of CPU beside the live engine. |
| **Nodes serve their files.** | `History` and all six commands are unchanged, and give the same bytes by construction. A new format needs nothing. Local folders and archives can be mixed in. | Round trips, and with more than three nodes up to three copies are fetched. |

Only the last was built. A node serves just the names that a recording has, since keys may lie in the same folder.

**Round trips.** A file is indexed by reading 4 kB at each label, and a span has 4,096 reports. So a read says how much may follow it. If a record begins there, the node runs the same
`LabelReader` and sends the windows that it read, and otherwise the next bytes. For 500 records of 40 kB, the index takes at most 6 round trips for 500, and an eighth of the bytes; the bodies take 25 for 500.
Opening nine nodes still takes some hundreds in turn (estimated). That is nothing within a centre, and would be half a minute at 60 ms.

**Yielding.** A connection's TLS runs on the thread that owns it, which for operators is the node's own. So a reader says what it is in the handshake (ALPN), and its socket goes to a thread of the lowest priority
before any request is read. That also lets a node's own keys read, without counting as a link between nodes, so the timer needs no new keys. Replies go through the pacer of feeds that catch up.

**A node's death.** Folders are listed one after another, so the last one listed alone has the newest ticks. If it died later, the end of an export would be missing from all the others.
Listing everything again doubles the start, and races too. History now ends at the second highest end, if that is within 3 s.

My first version assigned the newest settings to themselves by a move, which emptied the members. The unit test had one node in its file and passed; the run on nine real nodes failed at once.

| 130 s of `peak-corridor`, 18M receptions, loopback, a busy machine | folders, wall and CPU | `--cluster` |
|---|---|---|
| `export --unsorted` | 2.1 s, 1.9 s | 3.8 s, 2.7 s |
| `replay --published` | 0.5 s, 0.4 s | 0.9 s, 0.5 s |

**Far away.** On five separate machines that held `nation`, `export` read only 6 MB/s over a round trip of 60 ms, a fifth of the rate of recording, and 18 MB/s at 2 ms. The pacer took the time that a reader spent elsewhere
for a link that delivered nothing, and began every reply at 8 kB. Its clock now stands while a reader is idle, and a file is read up to 4 MB ahead, where it was 1. The two were not measured apart.

| 50 MB of the peak from three nodes, through a delay of 60 ms on one machine | opening | reading |
|---|---|---|
| before | 4.3 s | 7.6 s |
| after | 4.0 s | 3.2 s, or 16 MB/s |

That is less than `nation` records. So a long pass now keeps two more reads of 4 MB on the way while it decodes.
On separate machines 2 ms apart, with one node of six down, three readers at once then each exported the 1,009 million receptions of 240 s of `nation` in 160 to 225 s. An earlier check's 1,390 million had taken 22 minutes, on other machines.
**Over 60 ms it gained nothing:** 377 million receptions took 213 s, which is 16 MB/s again.

**It was the order of the folders,** and neither the pacer nor too few requests. One node by itself gave 41 to 46 MB/s over 60 ms, which is what a send buffer of 4 MB allows.
But beyond three nodes each holds a part of every tick, and the search for a block began with the folder that had the last one. So it went round, and read some packs of every node.
Each skip threw away the 8 MB that were on their way, and then waited for a reply.
Folders are now tried in one order, with those that have failed last, and nodes are listed by zone. The first few are read straight through. A skip keeps the reads that lie beyond it. The two were not measured apart.

| 61 million receptions of `nation`, five nodes on one machine, a delay of 60 ms, single runs | before | after |
|---|---|---|
| `export --unsorted`, after 8 s of opening | 24.8 s | 12.3 s, or 5.0 million a second; `nation` has 4.2 |
| bytes fetched, for an archive of 465 MB | over 1,180 MB | about 750 MB |
| `archive`, with its opening | 36 s | 27 s |

The nodes were idle, and it has **not been repeated on separate machines.** Ordering by zone has not been measured. Opening still asks the nodes in turn.

**Live work.** At the peak on three nodes, `export --cluster` ran on the same four cores, niced, in every second spell of 9 s. Reports were 98 ms old at the median and 183 at p99 in those spells, and 96 and 181 in the others.

## `archive` and `explain`

CPU seconds of single runs on that recording, user and system.

| | before | after | floor | what is left |
|---|---|---|---|---|
| `archive`, 185 MB | 2.26 | 0.86 to 0.90 | 0.19, as `cp` took | Reports are decoded and encoded again (a third), and checkpoints compressed again (an eighth). |
| `explain`, 100 s around a Mode S aircraft | over 23, as a full replay took | 8.8 | about 1.8, one decoding | The calibrator, mostly its fits. Only stored clock tables would avoid it. |

- `archive` decoded every block only to see that it could, and then packed it again. It now copies a pack as it is if that holds whole ticks, as on three nodes. Otherwise it packs again, with no decoding.
  Copying the packs of more nodes as they are was rejected: stores are chosen anew for each block, so their packs overlap, and the archive would be up to three times as large.
- `explain` takes reports from the store, and gives input only to the aircraft's lane. Its search for backlog reads the batches' headers, and decodes only blocks that have backlog.
  A Mode A/C target still takes a whole replay, since the gate needs every tile.

Keeping the buffer of copied packs from step to step gained nothing measurable.

**Neither is within three times its floor** there. On `nation` [both are, about](command-times.md#070-beside-060).

## What an overload put off

`explain` said that no station had heard an aircraft whose receptions were saved 75 s later (`explain_says_nobody_heard_in_an_overload`: 9 and 10 of 20 answers, now 0, and all 20 name the overload).
Searching further whenever a cut put anything off would miss what a gateway puts off by itself, and would not know when to stop. Agents number their receptions, so a gap in the numbers says just whether anything of that moment is outstanding.

A deeper overload still went unnamed. Two voters shared a core with 4, 9 or 20 busy loops for 30 s, and 40 gaps of each recording were asked about. Of those 120 answers 40 named the overload, and now 119 do. The other is of the second before it began.

| answer | cause | now |
|---|---|---|
| "not serving", 77 times | Ticks came over a second apart. The stop was also dated from the start of the period shown. | It adds "in an overload" if a cut put traffic off in the stop, up to the moment, or in the 3 s before it. What follows the moment does not count, since any stop is followed by a surge. Cuts are read for a minute on either side. |
| "no station heard the aircraft", above a list of nine that had | Four stations were left, so the overload did not count, and the engine's word on another slot was given. | An overload that held any of its receptions back comes first, and the engine's reason below it. |
| "the engine noted no missed report", twice | It notes none while traffic is put off, and knows nothing of a report that is withheld as overdue. | The same; and overdue ticks are a reason of their own. |
