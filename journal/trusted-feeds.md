# Feeds that a display can trust

## The problems

All were reproduced with 0.2.0 on three nodes.

- After a 15 s pause of `wam feed`, 382 reports over 5 s old went out by UDP. A stalled reader of standard output
  gave 610. The feed set its clock to each queued message, so whatever had queued with it looked fresh.
- A file on a full disk ended the process, and the controllers' UDP with it. A restart left a gap in the file.
- After a restore from a backup, a running feed waited for a `seq` of the lost history, and said nothing.
- A standby that was started after an edit of the network put one aircraft 90 km from where the main feed did.

Only the chosen designs were built. The others fell to the arguments given.

## One subscription for each pace

| option | verdict |
|---|---|
| One subscription, and a bounded queue and a thread for each output. | A full queue must drop reports or stall the rest. Refilling it from the cluster needs a second subscription anyway. |
| Spill the queue to disk. | The disk may be what failed, and the cluster already has the reports on three. |
| **A subscription each for displays, the file and standard output.** | TCP is the queue, and the publishers' disks are the spill. A retry after a full disk is the same code as a restart. |

It costs up to six connections in place of two, and outputs no longer start and stop on the same tick.

## Knowing the time

The feed's wall clock may be wrong, and tick time may be slewed by 5% or set back, so neither can just be believed.

| option | verdict |
|---|---|
| Never set the estimate back. | Displays stay blank for good once tick time goes back. |
| Let it sink at the fastest slew. | A link that is always 10 s behind is believed after 200 s, and an hour's step takes 20 hours. |
| **Bound it from both sides,** as NTP does. | A message is no newer than now, and no older than its connection. When the two disagree by a second, a fresh connection settles it in a round trip. |

| `small`, seed 7, paused for 15 s and for 35 s | reports by UDP | over 5 s old | oldest |
|---|---|---|---|
| 0.2.0 | 2,216 | 1,211 | 35.1 s |
| now | 975 | 0 | 4.48 s |

Reports are cut off at 4.5 s by their own time, which leaves half a second for the links. The deadline is checked again
just before each send, since a pause can fall between the two. For SBS it also covers the kernel's send queue: a client
that is dropped at 2 MiB, as before, could by then have been minutes behind on a quiet night.

A display that is over 30 s behind starts afresh at the present. Working through the backlog would deliver the ends of
tracks, but after an hour's outage of a thin link it would keep the screen blank long after the link was back.

`--from-seq` used to turn the filter off, and the log recommends that option at every exit. Ending the exemption once the
feed had caught up would still show a controller the past, so displays now ignore the option.

## Seeing a break

`seq` and tick numbers cannot show one, since a restored history catches up with both. The welcome carries the lineage of
history. A different lineage alone is not enough either: a voter that is cut off may hold a branch that was never settled,
and a feed would then end for a fault that it should ride out. So such a node is ignored until it publishes live.

The first version took it that a node's settings are never older than what it publishes. One simulated run in 340 showed
otherwise: a node on an empty disk published from a checkpoint before it had the settings, and the feed then took the next
sound welcome for a break. A publisher now adopts the settings of each tick first.

A file could have gone on after a break, with a line in the log. It fails instead: a file that is evidence should hold one
history, and the cluster keeps the reports until somebody decides.

The bookmark holds the file's length, and a restart cuts off what follows it. That tail may be the only copy left after a
restore, so it is cut only once the cluster has sent the next tick.

## The reference point

Rounding the stations' centre to a degree made a move rare and large. The point is now in the settings, which replay also
has. It is stored by the first change, since until then the stations are the founders', and so a cluster of 0.2.0 keeps the
point that a fresh feed gave it. Storing a point for each area would need the cluster to know of areas, and storing the
founding stations would add 50 kB to a continent's settings. So an area takes its own nearest point to the cluster's.

## SBS addresses

Of the versions of readsb's `decodeSbsLine` that were opened, most drop a line whose address is not six characters, and
Debian 13's lost 9 of 61 targets so. Keeping `~` behind an option would have left aircraft missing by default.

## The merger's rules

- It subscribes to two voters, and passes on whichever copy of a tick comes first. It compares the
  second copy, and warns if that differs.
- It connects to a third when one has published nothing for 1 s, or, unless it is catching up, when one is 1 s behind the other. Each new
  subscription asks for the next tick and `seq`. On a late link it waits at least two round trips.
- It takes the list of voters from each welcome, so its cluster file may be out of date. A node that
  is cut off may be out of date too. So it ignores a welcome with a lower `since` than it has seen,
  and keeps the nodes whose ids are above all in a welcome.
- If a node hangs up on its subscription, it tries the version before, so it can hear a centre that is not yet upgraded. It goes back to the newest as soon as a welcome has a branch that this release began.
- With no `from_seq`, it starts after the newest tick that either publisher first shows, waiting
  300 ms at most for the second. A publisher that lags then cannot make a restarted consumer repeat.
- A publication whose `first_seq` is past the next one expected is never passed on. If every voter
  says that past reports are missing, it stops with an error. One `no_such_report` is enough, once live publishers have brought nothing
  for 1.5 s. For displays that wait alone is enough.
- If a publisher skips only ticks with no reports, it tries the others for about 1 s, and then goes on without those ticks.
