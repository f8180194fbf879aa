# Questions that need separate machines

Each was written down before its machines were taken.

| question | why one machine cannot say | machines | answer |
|---|---|---|---|
| Does `nation` keep every promise through kills, pauses, cuts, losses of power, empty and old disks, and a slow disk? | Only a machine of its own can lose its unsynced writes, and nodes and senders take over 32 cores. | Six nodes of 4 cores, four senders, one consumer | [The independent check](independent-check.md) |
| Is the target met, and what does a report wait for? | It names slow, uneven machines, 60 ms apart. | Two centres of three, senders, a consumer | [The target](the-target-in-0.7.0.md) |
| Which load do 3, 6, 9, 12 and 24 machines hold? | Costs that grow with the number of nodes are hidden where they share cores and a loopback. | As many, of 4 cores, and senders | [The same](the-target-in-0.7.0.md), and [12 and 24](twelve-and-24-machines.md) |
