# Adding fields to stored and public values

## The problem

Values are encoded by position, with no names or lengths. Release 0.3.0 needed new fields in reports, ticks,
cuts, settings and checkpoints, and three things had to stay true:

- Recordings of formats 1 and 2 open whole.
- Each old cut still has the hash that the next cut names. The hash is of the encoded cut.
- A consumer of 0.2.0 reads the feed of a new node.

Reports are nested in publications, and ticks and settings in cuts and checkpoints, so a field cannot simply be
put at the end of a record.

## Options

| option | what it takes | why not |
|---|---|---|
| A copy of each old struct, and conversions | about eight structs, each twice, converted both ways for the feed | Each nested struct forces a copy of all that contain it, and again at every release. |
| Migrating folders at the first start | rewriting 30 days of cuts and reports | Hours of stop, new hashes, and archives would still need the old reader. |
| Tagged fields, as in Protocol Buffers | a new encoding | The old one is still needed to read old data, and to serve old consumers. |
| **A marker among the members** | one empty member in each struct, and an edition in the reader and writer | chosen |

Only the last was built. The members after `Edition<2>` are left out when the reader or writer is at edition 1,
at any depth. The envelope's version says which edition a record has.

## Two traps

- **The edition cannot always be the envelope's version.** Saved lanes and messages between nodes hold reports
  too, in envelopes at version 1. They would have lost the new fields without a sign. So a format must ask for
  editions, and every other format has all the fields.
- **The hash of a cut.** A flag that says "read as edition 1" would be copied along with the value, and would make
  equal cuts compare unequal. The hash is instead taken of the oldest edition that reads back equal, which needs no
  state. It costs one more encoding and one decoding for each hash.
