# Commands that destroyed things unasked

## The problem

Trying 0.2.0 as a new user showed five ways to lose something with exit code 0: `wam sim` over a survey, a
retention of `1m` meant as a month, applying an older copy of the network, founding from a bundle that lacked
the edits and revocations, and a restored authority that could not revoke a later station. Reading the code for
others of the kind found three more. `wam up` on an old folder undid every live edit. `wam play --acked` could
name its own input. And after a cluster had been founded anew, the next command copied its empty list of
revocations over the operator's only record of them.

## Knowing that an edit is of an older revision

| option | catches | fails |
|---|---|---|
| A note of the revision in the folder | any copy from `wam network save` | A survey folder has no note. Taking it as revision 1 would refuse every first edit on an upgraded cluster. |
| Remembering the rows that edits replaced | any folder | Putting a station back after maintenance is also bringing back a row. |
| A revision column in the files | | It would be on every row, and spreadsheets would have to keep it. |

The first two are used together: the note where there is one, and the rows where there is not. A stale row that has
itself been edited [got through](bugs/older-survey-undoes-edits.md), so a folder with no note may now change no row.

## Knowing the simulator's own output

`scenario.json` alone is not enough, since the guide leads people to type their survey over a simulated one. File
times do not survive a copy. So the run notes a digest of its three network files. Folders from 0.2.0 have none,
and take `--overwrite` once.

## Revoking without a record

A serial number is random, so an old copy of the authority cannot know it. Registering each certificate with the
cluster would make issuing need a running cluster, and add thousands of rows to the settings. A revocation now names
the holder and a time, and bars that holder's earlier certificates. etcd knows only serial numbers, so a node is
asked for its own. Any name can be revoked that way, including a mistyped one, which would leave the real holder
in. So a name that nobody knows takes `--unlisted`.

## Where the log of changes lives

Every change is in a cut, but finding them means reading 30 days of cuts, and retention deletes them. The log is
kept in the settings instead, so it is replicated, restored and archived with them. The settings are in each
checkpoint, hence the bound of 256 kB. The node that takes the request writes the entry, with the name on the
operator's certificate, so a client cannot sign as another.
