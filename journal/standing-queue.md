# The surplus goes once a short queue stands

**Problem.** A report can be 500 ms old at its tick, so for 750 ms its tick may wait only 250. [The one rule](one-rule.md) shed nothing before a queue of 290 ms, unless the queue had worn the capacity down.
In a run of the target, a survivor's host took a core. Ticks waited about 200 ms for 4 s, and then 330 to 380 for 4 s more, before the surplus went. On slower machines the queue went from 100 to 550 ms and back, and shed whole ticks at each peak.

**What the surplus is now.** One copy of the engine on `nation-attacked`, seed 7, from 35 to 60 s, one run each. Milliseconds of CPU a second.

| | lanes | tiles | calibrator | fits | worst 5 s, %: all, Mode A/C |
|---|---|---|---|---|---|
| kept | 377 | 251 | 111 | 106 | 99.60, 96.1 |
| shed from 30 s | 340 | 193 | 108 | 18 | 99.53, 95.1 |

So it is 22% of the engine for 0.07 point. Putting off half of the traffic costs 6 points.

## Options

The real rule drove a model of one queue, with ticks of 50 ms, in 300 runs of 60 s. The machine's speed wanders by 12%, a checkpoint adds a quarter every 8 s, and bursts of 300 ms add 60%. The surplus is 15% of the work, and lost reports follow the table in [the one rule](one-rule.md#what-shedding-saves).
It is a guess at such machines, so only its order counts. Each cell is the mean of the runs' longest waits in ms, and of the points lost in their worst 5 s.

| | a load of 0.7 | 0.8 | 0.9 | 1 | 1.15 |
|---|---|---|---|---|---|
| as before | 268, 0.06 | 393, 1.0 | 516, 5.2 | 601, 9.4 | 656, 12.7 |
| the surplus goes at a sudden 210 ms | 262, 0.05 | 362, 0.5 | 470, 3.1 | 555, 7.0 | 655, 12.4 |
| traffic is put off sooner, by a capacity of at most 1.15 while the surplus is shed | 268, 0.10 | 389, 1.3 | 495, 4.9 | 554, 7.7 | 580, 9.9 |
| the surplus goes at a mean of 60 ms over the calm queue | 252, 0.04 | 333, 0.3 | 413, 1.4 | 520, 5.0 | 647, 12.0 |
| **at 30 ms** | 229, 0.06 | 272, 0.1 | 362, 0.8 | 500, 4.3 | 644, 11.8 |
| that, and traffic is put off sooner | 228, 0.07 | 270, 0.2 | 347, 0.8 | 442, 2.9 | 545, 7.9 |

The mean is over half a second. Putting off sooner helps only a cluster that is too small. At a load of 0.9 it lowered the runs that lose under 0.3 point from 71 to 42%, so it was left out.

In traces of the old rule, the mean passed 30 ms in 2% of the ticks of a run that held the load, in 8 to 14% of three that had bursts, and in 46 and 86% of two that shed the surplus nearly throughout anyway.

**Where it does not count.** Backlog makes a queue on purpose, and is still the first to go. Idle nodes gain nothing by it. Nor is it used up to 240 stations, where the engine is seldom what is short, and a busy host would only change the verdict.

**Cost.** The verdict says `overloaded` more often. Meanwhile backlog only trickles, fits are rarer, and links over 0.65 s late serve no report. The model sheds for 31% of the time at a load of 0.7, for none before.

## What it cannot mend

A queue that comes at once. In the same traces:

- At the loss of a voter, 160 ms pass between two cuts, and the lost gateway's stations then send again. A survivor with no core to spare made ticks wait 410 ms.
- A voter's turn to save a checkpoint takes 100 MB anew from the system, since the allocator keeps freed memory for 15 s and the turn comes every 24. Several long queues began there.
  Keeping it for 60 s lowered one node's page faults from 2,900 to 2,100 a second, in one run. That was too little to risk the memory on.
- Handshakes take a survivor 0.2 core for 8 to 16 s after a loss, at low priority.
