# The calibrator and the publisher are saved where no report waits

**Problem.** Every node encoded its calibrator in the same tick, and its publisher and its next tick waited for that. On separate machines it took 10 to 45 ms as a rule on `nation-attacked`, and [up to 249](flat-profile.md#one-save-is-still-in-the-reports-way).
On `five-nations` with 24 machines it took 225 ms on average and up to 590, and all eight slowest ticks came just after a checkpoint.

The wait had one reason. The digests of both states were part of that tick's digest, so that no checkpoint was made of a state that only one node had.

## Options

| | |
|---|---|
| Regions that are copied when written | All of them change every 100 ms, so this is a whole copy too, with more code. |
| The states' digests join a later tick's | The publisher would still wait for a slow save, and one that starts from the checkpoint would have to work them out again. |
| **Copy, encode the copy aside, and compare it apart from the ticks** | Chosen. |

The calibrator is copied while the lanes work, field by field on free threads. Findings and the samples that have been handed over are shared, since they never change. The publisher copies itself in its step.
A voter encodes both at the fits' priority (`StateSaver`), and a second `PublisherCheck` compares the digests by the number of the checkpoint. Other nodes encode nothing.

A copy that fails is that tick's failure, as the save was. An encoding that fails only leaves that checkpoint out on that voter.

## The gain

The longest of a run, in ms of CPU on one thread of a very busy machine. Like runs differ by half.

| | the copy, which the next tick waits for | the encoding, which it waited for |
|---|---|---|
| the peak | 0.7 | 2 |
| `nation-attacked` | 4 | 23 |
| `continent` | 5 | 16 |
| `five-nations` | 30 | 120 |

These are of the calibrator. The publisher's encoding was 3 ms on `nation` and 22 on `five-nations`; its copy was not timed by itself.
**The 249 ms at 32 s is still not traced.** No save took so long on one machine. I suspect fresh pages on a virtual machine, which the copy needs too, though a third as many.

`Saving.HoldsNoReportUpHoweverLongTheEncodingTakes` lets the encoding take 2 and 6 s.

Two tests of sudden overload failed at first, since the simulation's random draws had moved. Over 20 seeds the longest wait was 885 ms on average before and 866 after, and over its limit of 1,100 in one seed and in two. So that test is at its limit, whatever saving does.

## The size

[Narrower rims and whole networks as one region](fewer-rims.md) took the calibrator's state from 20.4 to 17.6 MB on `nation-attacked`, from 31.8 to 27.8 on `continent`, and from 4.0 to 2.2 at the peak.
On `five-nations` it was 19 kB a station before that. The 45 kB under a thin sky was not measured again, and nothing here shrinks the suspects' effects that it mostly is.
**The lanes' states are now the larger:** 40 MB on `nation`, and 50 ms of CPU at each checkpoint.
