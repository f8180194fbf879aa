# Tracing a tick through the cluster

**Problem.** A profile shows what a node computes, and not what a report waited for. `nation` was late on twelve machines while a third of their cores idled, and no counter could say why.

| option | for | against |
|---|---|---|
| Histograms in the metrics | Always on, and bounded. | They cannot join one tick's phases across machines, so they give no critical path. |
| A tracing library, with a collector | Common viewers. | A service to run beside each trial. The table still needs code that knows what waits for what. |
| **A line of text for each event, merged afterwards** | Some thirty one-line hooks. The same lines come from the simulation. | The files grow, so it is off unless `WAM_TRACE` is set. |

Lines wait in memory for a thread of their own, so a slow disk delays no tick. That thread also samples each thread's `schedstat` ten times a second, which parts computing from waiting for a core.

Machines' clocks differ by up to tens of milliseconds, which is as long as a phase. `bench/trace_events.py` aligns them by taking the quickest results between two nodes to be as quick each way.
It finds the critical path by walking back from a tick's first publication, through whatever each step waited for last.
