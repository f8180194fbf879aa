# A GNSS clock as a constant and a bounded stray

**Problem.** The filter gives a GNSS clock a random walk of 2 ns² a second, and so forgets its cable. Real offsets stay within 36 ns for half an hour, and a tenth of that wander had filled 2.7 points more of the real arrival times' slots.
That was tuning. The physical model is a constant, and a stray that is pulled back to it.

**Built,** in the commit before this page. It needs no third state. While a clock is held, its rate has no other use, so it holds the stray over its memory, with the other sign. The rates of held clocks then decay, and their noise goes with the offsets'.

| a stray that lasts 300 s | wander over seconds, ns² a second | slots filled, % | p95, m |
|---|---|---|---|
| None: the random walk | 2 | 65.5 | 60.4 |
| 12 ns | 1 | 66.4 | 60.7 |
| 17 ns | 2 | 65.9 | 60.6 |
| 25 ns, as the simulator has it | 4 | 63.5 | 60.5 |

These are of half an hour of LocaRDS, on a fixed grid of slots.

**Not kept.** At the same wander, the bound gains 0.4 point, which is six slots. What gains is a smaller wander, with or without the bound, and that is a claim about these 34 receivers.
The wrong guess was that forgetting the cable does the harm. It seems that the replies follow a clock well within 300 s, so that its long past hardly counts.

To learn each station's wander from its own innovations would gain that without the claim. It was not tried.
