# What the code assumes of others

The code was read against the documents of what it builds on, and the manual against the question
"can this default give a wrong position, lose data or let a stranger in?". Everything below was found
by reading, and none of it by a failure in use.

Sources opened:

- etcd 3.4.23 as Debian ships it: `etcd --help`, `tuning.md`, and parts of `op-guide/maintenance.md`,
  `op-guide/runtime-configuration.md`, `dev-guide/limit.md` and `learning/api_guarantees.md`
- `fsync(2)` of Debian 12
- the manual pages `SSL_key_update` and `SSL_get_error`. The limit of RFC 8446 section 5.5 was read
  only as two web pages quote it.
- the Beast reader of mlat-client (`modes_reader.c`), for ideas and constants only
- for ASTERIX, only the project's own digest of asterix-specs and jASTERIX, not EUROCONTROL's texts

## Mismatches that were fixed

| assumed | in fact | now | test |
|---|---|---|---|
| A session's key lasts for ever. | AES-GCM is good for about 24 million full records, and OpenSSL changes keys only when told. A node's link stays open for months. | A new key every 65,536 records. | `Sessions.ALongSession*` |
| The error queue is empty. | It belongs to the thread, which etcd's client shares. A left-over "revoked" could be given as the reason for a clean close. | Cleared before each read. | `Sessions.AnErrorLeft*` |
| Revoking a node shuts it out of etcd. | Only from new connections. An open one could write any cut, even one that lifts the revocation. The manual asked the operator to restart every voter. | The voters restart their members in turn. | `Security.AReplacedNodes*` |
| `retire-node` revokes the node. | Not with `--no-wait` or after Ctrl-C, and etcd does not know node ids. | Any later change made beside the authority does. | `Membership.ANodeThatLeft*` |
| What set-up wrote is on disk. | The network description, without which no node starts, the list of issued certificates and the names of new folders were never synced, and one failed sync was ignored. | All are synced. | none, as the test disk has no folders; `strace` of `wam init` showed a sync of every file and folder |
| A folder that exists has a synced name. | Not if a killed process or `mkdir` made it. A file's sync does not cover its folder's entry. | Synced at each start. | none, likewise |
| Two odd stamps that agree are a restart. | dump1090-mutability can send very stale Mode A/C replies, which mlat-client keeps away from its clock checks. Two of them stepped the station's clock, and the next two Mode S frames stepped it again. | Only Mode S shows a restart. | `BeastDecoder.StaleModeAc*` |
| Any network description fits in a cut. | Two of over 4 MB pass the request limit that etcd is given, and the swap would be tried for ever. | Refused at set-up and in a change. | `Membership.SettingsThatEtcd*` |
| Nodes may be 250 ms apart. | etcd wants an election time-out of ten round trips, and ours is 120 ms. | The manual says 12 ms between voters. Not measured. | |

## Defaults that were changed

| was | harm | now | test |
|---|---|---|---|
| A station knew only the nodes of its file. | Replacing nodes stranded it, and its spool then overflowed. | It asks for the members and the revocations, and keeps the answer on disk. | `Membership.AStationFinds*` |
| `replace-node` needed only two working voters. | Replacing three machines in a row, with days of refilling each, lost the recording with no warning. | Refused for a running node while another is down or being refilled. | `Replacing.*` |
| Blocks lost on every disk stopped reports for ever. | It needs two lost disks, but is then likely: a node syncs cuts without waiting for their blocks. | A cut gives the tick up. | `LostTraffic.*` |
| Longitudes past 180 were refused. | A needless refusal: they name one place. | Wrapped. | `NetworkCsv.LongitudesPast180*` |

**Stations ask; nodes do not tell.** An unasked message would close the connection of any client
written to the station protocol as it stood. The answer goes beside the spool and not into the
cluster file, which may be read-only or shared by many agents.

**Only a node's revocation disturbs etcd members.** At first they restarted ([now they do not](keys-and-revocation.md)),
which was too dear for every lost station. The settings hold only serial numbers, and a new
field would change the stored format, so a node's serial now starts with 1. Stopping all three at
once was ruled out: founding an epoch needs every voter, and the revoked one is gone.

**Giving a tick up is automatic, and unanimous.** After 10 s its reports are too old for anyone, so a
command would only add an operator's delay. The two failures that suffice for a crashed lane do not
here: a third node that has the blocks would compute the tick both ways. About 40 ticks go in each
round. A node that had computed them [lets go by itself](bugs/outliving-every-copy.md). `wam export` goes on naming the blocks as missing.

## Checked, and sound

- **etcd.** A swap that times out may still happen, and is treated so. The probe has a put in its
  success branch, so it goes through consensus, and a quota alarm would fail it and end in a new
  epoch. Compaction is periodic, and no watch is used. One learner at a time is handled. No member
  restarts on its data, which is all that `--unsafe-no-fsync` gives up.
- **OpenSSL.** Tickets and the session cache are off, so no handshake skips revocation. The peer is
  used only once the handshake is over. There is no close_notify, and none is needed: messages carry
  their length and a checksum. I expected that an unencrypted "revoked" alert could make a node stop
  itself; it counts only after a handshake, and from two peers.
- **Syncs.** A failed sync is never repeated, and its file is never written again. What a killed
  process left readable is synced before it counts. Intake files that were being set aside are not,
  but their source is removed only after a new, synced copy. Renames are followed by a sync of the
  folder. `fallocate` is not used.
- **Beast.** Lengths, escapes, the three stamp points in both modes and the Radarcape's status bits
  agree with mlat-client.
- **ASTERIX**, by trap: the technology bits; stations counted from the right; 255 stations; rounding
  before the wrap at midnight; 4,096 tracks with TRE; the two units of latitude; V, CNF and TSV;
  negative flight levels; signed correlation with the covariance in RE; the plane; FX in I019/553;
  STI; 1,400 bytes a block. I020/500 gets standard deviations, not the JSON's 95% figures.
- **Voting.** I found no way for one failure to lose an acknowledged reception or fork the feed.
  Tried: a voter wiped after voting; a pledge withdrawn while another founds (each has seen all three
  while pledged, so at one moment no member ran); an epoch number used twice; a swap that lands late;
  an offer from before a gateway's restart; a change of voters seen late.

## Left as it is

- **P-384.** The machine's OpenSSL configuration puts it first. That is its owner's policy, and a
  program should not undercut it to save milliseconds on a handshake.
- **`wam up` choosing a retention.** The other choices are to refuse to start on most laptops, or to
  fill the disk. It prints what it chose, and `wam init` refuses instead.
- **Between a node's revocation and its replacement** its open etcd connections last, because two
  voters cannot spare one. Calls *to* its address are not checked against the list either.
- **The scrub reads through the page cache,** so it sees damage only once the data has left memory.

## etcd, read again for 0.3.0

Sources: the upgrade guides for 3.5 and 3.6, the guide to maintenance, and etcd's pull requests 11977, 12751, 11919 and 17665.

| assumed | in fact | now | test |
|---|---|---|---|
| Any 3.4 will do. | `--unsafe-no-fsync` came in a patch. 3.4.9 refuses it, so such a node started and could never vote. | A node needs 3.4.16, the oldest that was run. | `Etcd.AReleaseThatLacks*` |
| Nodes may have any mix of the releases. | A member cannot join a cluster of a later minor release, and ours join at every restart. Such a voter shows as not voting. | [The manual](../docs/cluster.md) gives the order. | none: only 3.4 was at hand |

Sound: a list of members may be stale, since only etcd's Go client asks for a linearizable one, and each step of admission starts from
a fresh list and is checked against the next. Compaction frees pages for reuse, so one key never nears the quota.

## Read again for 0.2.0

Only what had changed was read. Further sources opened: `pidfd_getfd(2)`, `crypt_gensalt(3)` and `crypt_checksalt(3)` of
Debian 12, and oneTBB's `_flow_graph_impl.h`. No text of etcd, OpenSSL or ASTERIX was opened again, and Beast input had not changed.

| was | harm | now | test |
|---|---|---|---|
| etcd's connections were closed 2 s after a revocation, whether or not its list had been written. | With a full or slow disk, the revoked node could connect again and stay. | They are closed once the list is written (e2c49f9). | `Revocation.AMemberHangsUp*` |
| Past 4,095 tracks, an old file of areas or none only logged a warning. | Two feeds gave one aircraft different numbers. | A large network [must choose](asterix.md#equal-numbers-past-4095-tracks), and a small one sets OVL. | `Asterix.ALargeNetworkMustSay*`, `ANumberThatAnotherFeed*` |
| A file of areas could skip a block of tracks. | Those aircraft were left out, with no OVL. | Refused. | `Asterix.ALargeNetworkMustSay*` |
| A hash that crypt(3) does not know, or one locked with `!`, counted as a plain password. | Whoever had seen the file could log in with it. | Refused. | `LoginFile.AHashThatCannot*` |
| An unknown user was refused without hashing. | The delay showed which names exist. | It is hashed all the same. | none |
| `wam console-login`, run by root as the log advises, made the file root's. | The node would not have started again. | The owner stays. | `LoginFile.RootLeaves*` |
| The guide let a stopped cluster go back to 0.1.0. | Its ids and track numbers pass to other aircraft. | 0.1.0 cannot be changed, so the guide says not to. | |

Sound: a descriptor from `pidfd_getfd` shares the child's socket, so `shutdown` ends it for both, and the systemd units filter
no system call that it needs. A null prefix gives `crypt_gensalt_rn` its best method, where an empty one would give DES. The
one `replace_file` still syncs the file and then its folder, and packs that are now written in pieces are each synced before their blocks leave the intake.

## A second reading of 0.2.0

Sources opened:

- etcd's `listener_tls.go`, in a version later than 3.4
- OpenSSL's `EVP_EncodeInit.pod`
- asterix-specs: CAT019 1.3, and CAT020 1.10 up to item 202. Wikipedia's "System area code".
- of Debian 12: the formats in `crypt(5)`, timer slack in `prctl(2)`, links in `rename(2)`, and parts of Asio's epoll reactor

None of these mismatches touches a position or a recording. Each was reproduced with the program.

| assumed | in fact | state |
|---|---|---|
| Renaming over the logins changes the file that a node reads. | It replaces a symbolic link, and the old password stays in the file behind it. | The link is followed. |
| A node reads the logins as their owner. | It may do so by its group, and `wam console-login` turns mode 0640 into 0600. | The mode is kept. |
| Every hash has dollars, or starts with `{SHA}`. | One that starts with `{SSHA}` is taken for a plain password. | It is refused. |
| The SAC after ours is free. | SACs are given to countries, and `wam network areas` runs on into the next with no warning. | It is refused. |
| Every hash of crypt(3) that is long enough starts with `$`. | BSDi ones start with `_`, and are taken for plain passwords. | left: nothing tells one from a password of 20 characters |
| A file has one writer at a time. | Two commands share the name of the draft. In 300 races 23 failed with an error, and the file was whole after each. | left |

Sound:

- **etcd** reads the revocation list anew after each handshake, and refuses the caller if it cannot. So a connection that is
  still queued when the others are closed is checked too. Its timer slack of 2 ms passes through `execve` and to new threads, and
  is small beside the heartbeat of 24 ms.
- **OpenSSL** pads decoded base64 with zeros, which the console strips.
- **Sockets** that Asio has not been given are read and written with `MSG_DONTWAIT`, so they need no non-blocking mode.
- **ASTERIX.** A track number has 12 bits and need only be unique in its track file, which is one source. OVL means "overload"
  and no more, so it may also stand for a lack of numbers.
