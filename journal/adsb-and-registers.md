# ADS-B and Mode S registers for the tracker

**Problem.** In a provider's trial (by a model), aircraft sent positions, quality figures and selected altitudes, and none came out. An aircraft that three stations
heard was invisible. The bound was no added age, and under 5% of the processor.

**Chosen.** Each address keeps the last message of each kind, as sent (`engine/downlink`). A lane decodes only the position that is due, and tells registers apart only when
a report goes out. The 56 bits travel in the publication, and a feed decodes them if it was asked to. So two nodes agree on them, and the file, catching up and replay need nothing new.

| option, not built | why not |
|---|---|
| Take registers from solved replies only. It costs nothing, and is sure whose they are. | En route only a few of 30 replies are solved. |
| Decode ADS-B in the feed, from receptions. | A feed would need the stations' whole traffic, and their clocks. |
| Do not store ADS-B reports. | A feed's file could not catch up. |
| Repeat each register until it expires. | I020/250 has no age, so a bank angle 12 s old would pass for new. |
| Decode positions against our own track. | It needs four stations, which is what ADS-B should not need. |
| The verdict in octet 5 of I021/090. | Only edition 2.7 has it. IPC is in all from 2.1. |

**Telling registers apart.** The trial took the 10,000 real DF20 and 21 frames of pyModeS (Junzi Sun, TU Delft). They have no arrival times, so "our" velocity was the aircraft's last 5,0 that
could be nothing else, if under 5 s old. That left 5,196.

| the bits obey the rules of | frames | taken as |
|---|---|---|
| one of 4,0, 5,0 and 6,0 | 3,864 | that one, but for 6 with no selected altitude |
| 5,0 and 6,0 | 902 | 6,0, but for 4 |
| 4,0 and 6,0 | 26 | 4,0 |
| all three | 144 | none: those that were looked at hold only a selected altitude |
| none | 260 | none |

So the rules alone would have left half of all 6,0 in doubt. Airspeed against Mach number and altitude settles them, since temperature does not enter. Under 1 in 50,000 random patterns passes.

**Cost.** In 20 s of `peak` with `register_share = 1`, seed 811, perf put 75 ms in the new code. That is 3.4% of the 2.2 s that 0.4.0 takes for as many receptions. It is mostly cache misses: it was about 100 ms before the lines were
fetched ahead. Stored reports grow by about a quarter. The first version gave every address this state, and broke the bound on what a noisy receiver can make a lane save. It now begins with the first long frame.

**Live.** Three nodes, 400 aircraft of which 5% claim a false position, seed 812, read by tshark: 3,188 CAT021 records, none malformed, each dated within 10 ms of a true reply. No true position was called
suspect. Of 145 false ones, 140 were, and 5 went out with no accusation.

**Limits.** Surface positions are not sent. An advisory waits for the next report. No real advisory or operational status was at hand, so those are tested on frames made from the standard's layout.
