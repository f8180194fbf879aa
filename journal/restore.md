# Restoring, and telling one history from another

## Problem

Nothing could bring a cluster back at new addresses: the stored settings win over an edited cluster file, and settings change only
through a cut. Folders put back to an older copy did run, but used tick numbers and `seq` again, and neither status nor a feed noticed.

## Restoring

| option | work for 30 days at peak | moves the nodes |
|---|---|---|
| Let an edited cluster file win. | none | Yes, but a stale bundle would move them back. |
| Merge the copies into a new data folder. | About 3 TB decoded and written, on one machine that must hold it all. | Yes. |
| **Put one cut in the new bundles.** | The last checkpoint's ticks are read. | Yes. |

Only the last was built. The cut follows the copy's last, and each node adds it to whatever its folder holds. From there it is an ordinary
cold start, and ordinary repair fills the empty folders. Its epoch is [far higher](bugs/second-restore-reuses-epochs.md), so that no disk or client of the lost history
outranks it. A node refuses a folder that goes on past the copy, because the cut would void the rest.

`seq` goes on from the copy's end, and so repeats what was published after it. A leap would avoid that, but would break a move from
stopped folders, which loses nothing, and the two cannot be told apart. Consumers are told of the break instead.

## Identity

| option | empty disks | `wam restore` | folders put back by hand |
|---|---|---|---|
| A random id for the history. | seen | seen | Missed: the id is put back too. |
| The epoch's number. | Missed. | seen | Missed: it is used again. |
| **A random id for each epoch, with its first tick.** | seen | seen | Seen by whoever saw past the copy. |

The nodes themselves cannot see the last case, nor a start on empty disks with the first bundles. Someone outside must remember, so `wam status`
keeps a note beside the cluster file. It is not in that file, which the previous release's clients must still read.

## Archives

An archive that ran up to the present copied ticks whose reports were not stored yet, and never went back for them. Stopping at the last stored
report would leave out the last half second before a crash, which is what an inquiry wants most. So the missing reports are computed.

## Found by the tests

- An interrupted archive went on from cuts that were written and never synced. A later loss of power then left a hole in its middle.
- A cluster restored from an archive had that archive's first checkpoint on one node only. The others took any checkpoint of the span to be
  enough, and could not replay the ticks before it.

## Following the guide

Each block of `docs/backup.md` was run as written, from an archive and from folders, in a network namespace with the guide's addresses.
The machines shared one file system, the program was not installed from the packages, and a script stood in for `systemctl`. The feed's first
report after the restore was the one after the copy's last. The first draft began by deleting the data folder, which on a machine that
is used again would have destroyed the newest copy.
