# Doubt in outputs that have no flag for it

**Problem.** Three flags each stand for two worlds that give the same input: [`height_unchecked`](bugs/altitude-a-little-off.md), [`time_unchecked`](bugs/delay-before-every-agent.md)
and [`altitude_stale`](bugs/true-altitudes-refused.md). The [independent check](independent-check.md) found that the last two did not reach SBS or feed protocols 1 to 3, and reached CAT020 only in a private field.

**Chosen.** `engine/unconditional.h` says what holds in both worlds, and those outputs send that.

| flag | CAT020 | protocols 1 to 3 | SBS |
|---|---|---|---|
| `height_unchecked` | A deviation of 10 km. | The same. | It has no height. |
| `altitude_stale` | V, not validated, in I020/090. | No altitude. | No altitude. |
| `time_unchecked` | Errors that cover the way flown in 1.5 s. | The same. | No date or time of the reply. That of sending stays. |

**Why 1.5 s.** Nothing bounds an unseen delay. But behind a longer one no report could be on time, so that is the longest that a sound installation can have. It adds to any doubt that stamps have shown.

**Tests,** each of which failed first: `Asterix.AStaleAltitudeIsNotValidated` and `AnUncheckedTimeHasAnError…`, two of `FeedPacking`, `Writer.SbsHasNoAltitudeThatIsStale`, `Writer.SbsGivesNoTimeOfReplyThatIsUnchecked`, `VerdictLog`, `Faults.StatusTellsOfAnUncheckedTime…` and `HealthOfThree.AnUncheckedTimeIsAWarningOnly`.

**Cost.**

- In 30 s of `peak`, seed 79, 42 of 35,818 reports had a stale altitude, and none an unchecked time. Under a lone radar that turns in 4.2 to 12 s, an aircraft that sends no other altitude lacks one for 30 to 75% of each turn.
- With free counters every ellipse grows along the track, to a deviation of 188 m at 250 m/s, however prompt the links are. A tracker that weighs by it will lean on other sensors.
- No report is lost. On `small` with counters, seed 78, this program's feed and that of `5c9731b` each gave all 720 reports of a running node, in JSON and in SBS.

**SBS.** At first only the feed's log and `wam status` warned, on the guess that readers would drop a line with no time. That left a time in the line that could be wrong, and the guess did not hold for the three readers that were looked at.
The npm package `sbs1` was run, and gives `null` and every other field. The source of readsb takes empty fields, and that of Virtual Radar Server skips them.
The aircraft was at the position in both worlds, and the line no longer says when. A display still draws it on arrival, as it draws every SBS line. A script that demands fields 7 and 8 must fall back on 9 and 10.

**Not taken.** None of these was built.

| option | why not |
|---|---|
| Leave such reports, or their positions, out of SBS. | It blanks the display of every network of free counters. |
| Mark the SBS line in its session or flight id. | No reader shows those, and the line would still state a time that may be wrong. |
| TSV in I019/550, or a degraded verdict. | With counters it would never clear, and would hide a real loss of UTC or a real fault. |
| Data ages in CAT020's expansion field. | A report does not hold the altitude's age, and tshark does not break that field down. |

**What remains.** A feed program of `5c9731b` knows no such flag, so its SBS lines keep the time until it is upgraded.
A delay over 1.5 s can pass the errors that CAT020 and protocols 1 to 3 state. An agent that measured the round trip to its receiver would bound the delay on the last link, though not one before a relay.
