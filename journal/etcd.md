# Running etcd inside a node

This is from when every tick waited for one compare-and-swap in etcd, so that etcd's worst stall was the feed's.
[Leases](leases.md) ended that, and the heartbeat is now 50 ms. Its idle cost is paid on every voter. A member never reuses its data, which makes some of etcd's
safeguards pointless and its rejoining matter much more than usual.

Figures are from `measure_etcd` (tests/etcd): etcd 3.4.23, three members on loopback, mutual TLS, 40
swaps a second on a kept-alive connection, on a shared 32-core machine. Variants were run through a
wrapper on the PATH that appended the flag. One run each; 60 kills where a stall is given.

## Cost

| variant | cores a member | swap, median | stall at a leader's death: median, max |
|---|---|---|---|
| heartbeat 15 ms, election 150 ms, Go's default threads | 0.167 | 3.0 ms | |
| the same, `GOMAXPROCS=2` | 0.135 | 2.4 ms | |
| the same, `GOMAXPROCS=1` | 0.102 | 2.7 ms | 209, 311 ms |
| that, with syncs | 0.131 | 3.9 ms | 212, 314 ms (15 kills) |
| heartbeat 10 ms, election 100 ms | 0.101 | 2.3 ms | 208, 458 ms |
| heartbeat 30 ms, election 150 ms | 0.066 | 1.9 ms | 209, 311 ms |
| **heartbeat 24 ms, election 120 ms** (machine busy) | 0.085 | 2.5 ms | 211, 297 ms |

I expected a shorter election to shorten the stall. The median did not move, because a swap that was
sent to the dead leader is only retried after 100 ms, so stalls come in steps of that. So I first
took 30/150 for its CPU (1301610).

The fault suite then showed a case that killing never does. A leader that can send but not hear keeps
its followers quiet until it notices, which takes up to two time-outs, and only then does the
election start. The feed stopped for 585 ms, and the oldest report was 715 ms against a limit of 750.
Hence 24/120 (9595efb). etcd wants five heartbeats in a time-out, so lower costs CPU again.

After 40,000 swaps a member held 57 to 63 MB and 130 MB of disk, nearly all of it two preallocated
log files. etcd's own periodic compaction takes a period in seconds, so we have no code for it.

### Timer slack

A member made 8,700 voluntary context switches in 9 s, most of them on one thread. I took that for Go's
monitor, which sleeps in steps of 20 µs for a while after each event. Four clusters at peak, side by side:

| variant | cores for three members |
|---|---|
| as it was | 0.213 |
| `GOGC=600` | 0.225, and 33 MB more each |
| **timer slack of 2 ms** | 0.160 |
| both, and no asynchronous preemption | 0.156 |

The ages of reports were the same to a millisecond. I had expected the collector to matter.

## No syncs

Raft syncs so that a restarted member remembers its votes and its log. Ours never come back under the
same identity, and a cut counts only once it is in two recordings. `--unsafe-no-fsync` saves 1.2 ms a
swap here, and more to the point keeps a slow disk out of every commit. The flag was made for tests;
others report using it against elections caused by slow syncs
([etcd #12751](https://github.com/etcd-io/etcd/pull/12751)).

The one way to come back with amnesia is to found the same token twice, since a founder's id is a
hash of token and address. The token comes from fresh random pledges, the register joins a token that
it has seen before, and the simulation fails a node that does it.

## Rejoining

| variant | time until it votes: median, max |
|---|---|
| `--strict-reconfig-check` on | 4,904, 5,047 ms |
| off, young cluster | 325, 529 ms |
| off, after 40,000 swaps, waiting for the member's own client port | 5,438, 5,468 ms |
| off, aged, promoted through a peer (052c76b) | 146, 687 ms |

Without the check, the order is ours to keep. A joiner removes its own earlier seat first, which is
known to be dead, then seats of nodes that no longer vote, and enters as a learner, of which etcd
allows one. A death at any step leaves a quorum no worse than the first failure did.

The third row was a surprise, and would have been every rejoin in service: all my tests used young
clusters. A member announces itself through Raft and waits to apply that entry. If it catches up by
snapshot, the entry is inside the snapshot, and it waits out a fixed 5 s before it serves any client.
It replicates and votes all that time. So promotion is now asked of a peer without waiting, and swaps
go through a peer until the member answers.

What remains: if two members have both rejoined within 5 s and the third then dies, there is a quorum
but no client port, and swaps stall for the rest of those 5 s (5.3 s at worst in 30 rapid kills).

## Never the wrong etcd

etcd does not tell its token, and a joining member takes whatever seat has its address in whichever
cluster answers. So each member's name holds the token, a joiner checks the name of the peer that it
asks, every answer to a swap must carry the cluster id that was checked, and the key holds the token.

## Smaller choices

- The JSON gateway instead of gRPC: no new library, and a swap takes 2.5 ms of a 25 ms tick.
- `vfork`, because `fork` copies a large node's page tables on its main thread, and `posix_spawn`
  cannot ask for a signal at the parent's death.
- Founding takes 2.1 s, against 0.1 s for a lone member. I take it that starting members wait out
  a time-out when they ask each other whether they are already bootstrapped. It happens only at a
  cold start, so I left it.

## Forgetting a slow spell

A swap is given up after 100 ms plus twice the recent time of one, which was a mean over 16. A voter that does
not propose swaps only every 400 ms, so it remembered a slow spell for many seconds. In seed 5035 of the
simulation, with 15 rounds, the leader died 1.8 s after such a spell. A new one led after 113 ms, but both voters
sat out swaps of 444 and 534 ms, and receipts waited 606 ms. The mean now falls four times as fast as it rises.

## Three members on loopback

| what | figure, on a busy 32-core virtual machine |
|---|---|
| a swap | median 2.5 ms, p99 7.6 ms |
| a member | 0.085 cores, 42 MB growing to about 60 MB, 128 MB of disk |
| the stall when the leader dies (41 times) | median 211 ms, at most 297 ms |
| from a restart until the member votes (60 times) | median 410 ms, at most 725 ms |
