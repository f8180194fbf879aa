# Standard turns under one radar renamed a Mode A/C aircraft

**Found by** an independent tester (a model): `ordinary_turns_rename_mode_ac_aircraft`.

**How it showed.** Lone aircraft in holding patterns changed id 7 times in 1.1 hours under a radar of 4.8 s, and 29 times under one of 10 s.

**Cause.** The watch for [crossings](hopping-ids.md) measured swerves from the filter's velocity. Under a slow radar that rings for several passes after a turn begins or ends, as it does after a crossing.

**Fix.** `tracking/trail` judges by the places of the passes alone. It follows arcs as well as lines, and ends the id if the bends between two steady rates of turn do not lie between those.

**Test.** `Lookalikes.ALoneAircraftKeepsItsIdInAHoldingPattern`. The tester's script was not run again.

| | before | after |
|---|---|---|
| Ids in eight minutes of holding, radar of 10 s (40 aircraft) | 5.55 | 1.03 |
| Passes reported | 64% | 73% |
| Ids, radar of 4.8 s | 1.45 | 1.05 |
| Passes reported | 94% | 94% |
| Ids of a lone aircraft in 400 random skies, with turns of up to 1 g | 1.10 | 1.03 |
| Passes reported | 82.8% | 82.3% |

Half of the holdings after the fix also had a wind. The table is from before the last change below.

**Cost.** In three runs of `ordinary-day`, the worst Mode A/C delivery went from 88.88% to 88.76%, and id changes from 0.55 to 0.66 an hour. None had a false report.

**What failed.** A tolerance of 60 m for all cost three more points under the radar of 4.8 s. Trusting a new track's first velocity gave 1.33 id changes an hour, so its first bend now counts only if the next takes it back.
