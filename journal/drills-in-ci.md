# The checker's drills in CI

One round of `wipe-in-turn` and one of `lose-centre`, on the `small` world, had passed 8 runs of 10 and 5 of 7. They had shared two cores.
They need about 0.7 and 1.0 of a core on average, and far more while nodes start and `wam status` is polled.

| drill | on two cores of a machine with a load of 50 to 450 | passed |
|---|---|---|
| one cluster | beside the other drill | 2 of 3 |
| one cluster | alone | 22 of 22. In a series of 15 the oldest report was under 320 ms in 14, and 1,273 ms in one. |
| two centres | alone | 2 of 3 |

**Why they fail.** Starved nodes shed work, so the all-clear comes late, and `wam status` takes 1 to 2 s. The traffic has a fixed length, and ends while the drill still waits.
Two centres then wait in vain for a verdict that is not `unfit`. Deeper starvation also breaks the limits on age and silence, and once misdated three reports, which had `time_unchecked`. No run lost anything.

In one such run a restarted voter did not get its vote for 30 s, and the other two lost etcd's quorum and founded a new epoch. An earlier run did the like after a wipe, with reports 2 s old.
Want of processor time is likely, but a race is not ruled out.

**A pass on nothing.** One starved run made two of its three wipes after the traffic had ended, and passed. A run on one cluster now fails if its first round outlasts the traffic.

**So** `checker.drill_of_one_cluster` is in CI, and runs alone. Two centres are not, until this has been shown steady with more cores:

    tests/checker/run-centres record --scenario small --seed 2403 --drill lose-centre --seconds 65
