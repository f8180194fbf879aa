# The first real upgrade

Until 0.2.0, upgrades had been tried only between copies of one program. With the released 0.1.0 as the old side:

| case | result |
|---|---|
| three nodes, one at a time, with agents and feed clients of either release | Held: no gap, and each program replays its part. |
| the same, going back to 0.1.0 | Held. |
| an agent of one release on the spool of the other | Held: 4,000 of 4,000 receptions saved, both ways. |
| a cluster stopped whole, which is the only way for one node | Broke, in two ways. |

## A stopped cluster forgot its aircraft

With no old publisher left to hand over, the new engine took a blank ledger whose `seq` leapt. The simulation
covered that, and checked `seq` and times only. On the `small` scenario, 1.1 s after the last old report, all 9
Mode A/C ids and 58 of 60 track numbers belonged to other aircraft. A display would have joined their tracks.

| option | why not, or why |
|---|---|
| Start ids and numbers far above the old ones. | Safe for ids, but every aircraft changes identity, and numbers would leave ASTERIX's 12 bits. |
| Take the ledger of the newest checkpoint. | It is up to 16 s old, so it would give again what was given since. |
| That, and then the stored reports after it. | Chosen. They go through the ledger's own methods, and so yield the same numbers. |
| Run the old program to finish its ticks. | Exact, but a node would have to find and trust another executable. |

The result goes into a cut, as a handed-over ledger does, so replay does not depend on whose disk it came
from. Now 9 of 9 ids and 59 or 60 of 60 track numbers stay with their aircraft, and none passes to another.

**`seq` still leapt** ([until 0.3.0](#an-unbroken-seq-through-a-stop)). The hope was that a clean stop leaves every report on disk. It does not: 0.1.0 stores them
every 20 ticks, and had sent 7 and 13 ticks more than it stored in two stops by SIGTERM. Only the old engine
can say how many reports those held, and a gap is better than a repeat. For the same reason the next 4,096 ids and
64 track numbers are passed over. Those two margins are estimates, where the one for `seq` is a bound.

The feed client still ends with an error at the leap. It could carry on, but then a consumer could not rely on
having every report, and clients of 0.1.0 could not be changed anyway.

If a rolling upgrade is stopped whole, the newest checkpoint may be from the new engine's warm-up. The node then
goes back to one of the old engine (271654f). A proposer with an empty disk has no ledger to rebuild, and starts a blank one as before.

## The stored reports could not be read across it

Those last ticks are never stored, since no program computes them again. `wam replay --published` took the
hole for damage, and stopped. It now passes over a hole that ends at a switch of engines, and prints the command with
which the old release fills it. Any other hole is still an error.

## Where 0.1.0 meets a block that it cannot read

Blocks sorted by lane are sealed only after the switch, and are packed in the old format within seconds. The
check of a stopped cluster still failed when they came: `wam explain` reads 30 s ahead for backlog, and the run
ended 18 s after the switch, so 0.1.0 reached the unpacked end. It cannot be changed, so the limit is in the guide,
and for a time the run was made long enough for those 30 s to be packed. Going back with a stopped cluster meets
the same end: 0.1.0 serves, but only the newer program exports all 139,142 receptions.

The longer run only stepped round the case, so the check is back at 40 s. **It still fails there,** with an error that
names the block and with no wrong answer. The remedy, not built, is to seal no sorted block for 30 s after a switch.
Running the same check backwards showed more: 0.1.0 starts a blank ledger, so 302 Mode A/C
ids and 3,037 track numbers passed to other aircraft, and its archive stops at the unpacked blocks. Going back one node at a
time has neither fault: both programs then export the same 10,286,499 receptions.

## An unbroken `seq` through a stop

A stopped upgrade from 0.2.0 took `seq` from 26,599 to 90,300,000, which ends that release's feed. Its disk has every cut,
but stored reports only up to a multiple of 20 ticks, and only its engine can compute the rest. The old warm-up made
it worse: 16 or more ticks after the restart still belonged to an engine that no node ran.

| option | why not, or why |
|---|---|
| Go on from the highest `seq` that a returning consumer asks for. | One that is away may have seen more, and its numbers would then name two reports. The stored reports keep a hole. |
| Silence the stations before the stop, so that the last ticks are empty. | The new program cannot tell that from the disk without the old engine, and the outage is longer. |
| Keep the old engine in the program. | A second copy of the engine, for half a second of reports. |
| The node finds and runs the old program. | It would run whatever lies at a known path, and with over three nodes it lacks the blocks. |
| A command has the old program replay those ticks. | Chosen for 0.2.0 and for crashes: `wam prepare-upgrade`. The operator names the program and the folders. |
| A clean stop stores what was sent, and says that it is all. | Chosen from 0.3.0 on. It needs no step. |

Three things make these safe.

- **The first cut after the stop switches.** The old engine's ticks then end at a place that the log itself shows, and
  a ledger that reaches it is exact, whoever brings it. Every voter hands over its own, so the proposer's disk no longer matters.
- **Computed reports wait in a file of their own.** One disk's head may never have been settled. Put straight into the
  stored reports, that tick would have named reports under numbers that the new engine gives again. They are stored only when the
  settled cut before the switch is among them.
- **A clean stop cannot reach the head,** since the last cuts are decided and not yet computed. So each voter records the last tick that it
  sent, and withdraws that word when it starts again. With the word of all, the ticks after it are skipped in the log, so that the old
  engine's replay gives them no reports either. A node that has not caught up since its start gives no word.

The word is wrong if a voter's disk is put back to an older cleanly stopped copy during the very stop, and that voter was ahead of both others.
JSON lacks track ends, so a track that ended in the computed ticks ends again 60 s later, under the same number.

## The rolling upgrade is removed

Up to 5c9731b a new engine could warm up beside the old, while the last old voter published alone and relayed its ticks. It failed in five known ways:

| case | what happened |
|---|---|
| `ReportsFromJustBeforeAWarmUp…` | 4 s of reports were on one disk. |
| `AFailureOfTheLastOldVoter…` | Reports stopped, and `seq` could leap. |
| `SeqLeapsIfAVoter…` | Since a voter could publish alone, no others could say what it had sent. |
| `stress4/last_old_voter_cut_from_consumers` | 11 s of silence, then reports up to 11 s old. |
| `stress4/last_old_voter_back_at_once` | 1.4 to 1.9 s of silence. |

No release could use it, since each also changed the messages between nodes. Both scripts go with it. The third case [needed a fix of its own](bugs/clean-stop-leaps.md).

| option | why not, or why |
|---|---|
| Mend each. | All five come from one node publishing alone, which three voters and two engines cannot avoid. |
| Four publishers, two for each engine. | Not for a cluster of three, and still not for a release that changes the messages. |
| Remove the warm-up, and let a node of another engine store and vote. | Every count of copies, plan and result would keep its test of the version. |
| Nodes of different engines ignore each other. | Chosen. One test at the door replaces about 30, and it is what different releases did anyway. |

Gone with it: relays, the hand-over by a running publisher, lone results and their alert, and `bench/rolling_upgrade.py`. Stored cuts keep their layout, so archives of a warm-up still read.
The simulation's `upgrade` is now the stop of the guide, and allows no leap. `upgrade-in-turn` replaces `upgrade-and-fail`, as an operator's mistake that may cost silence and nothing else.

`audit4/prepare_upgrade_under_a_umask` is closed beside it: the file is given to the folder's owner, where it had relied on being readable by all (`PrepareUpgrade.GivesItsFileToTheFoldersOwner`).

## From 0.2.0, measured

On three nodes under `peak` traffic, with 0.2.0's `wam play` and `wam feed` running throughout, on one busy,
shared 32-core virtual machine:

    bench/cold_upgrade.py --wam wam-0.2.0 --next build/wam --seed 74

| figure | |
|---|---|
| gaps or repeats in `seq`; backdated reports; acknowledged receptions lost | 0; 0; 0 |
| time with no report, preparing and copying included | 2.1 and 3.5 s, in two runs |
| Mode A/C ids that came back | 296 and 295 of 304 |
| ids or track numbers that passed to another aircraft | 0 |
| each program's replay of its part, the stored reports, an archive's, and a wiped node's once refilled | equal to the feed |
