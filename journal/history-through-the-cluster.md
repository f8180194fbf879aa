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
**Over 60 ms it gained nothing:** 377 million receptions took 213 s, which is 16 MB/s again. So something else is the limit there, perhaps the pacer. It is not traced.
The age of reports while a command reads was **not measured**.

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

**Neither is within three times its floor,** and neither was measured on `nation`.

## What an overload put off

`explain` said that no station had heard an aircraft whose receptions were saved 75 s later (`explain_says_nobody_heard_in_an_overload`: 9 and 10 of 20 answers, now 0, and all 20 name the overload).
Searching further whenever a cut put anything off would miss what a gateway puts off by itself, and would not know when to stop. Agents number their receptions, so a gap in the numbers says just whether anything of that moment is outstanding.
