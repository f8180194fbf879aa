# Registers and advisories that many stations heard were in no report

**Found by** an independent tester (a model), with the scripts of `audit5` below.

| script | lacking | cause | fix | test in `Downlink` |
|---|---|---|---|---|
| `one_fast_link_drops_registers` | 35 of 153 | A report emptied the inbox of what only one station had yet brought, and then refused the other copies as old. | Such a frame stays. Each register keeps the time of the last that was really reported. | `ARegisterWaitsForItsSecondStation…`, `OneFastLinkLeavesNoGapInAnAdvisory` |
| `later_replies_push_registers_out` | 38 of 90 | Only the newest six frames were kept. | Frames leave by age. The bound is 128, where real aircraft sent up to 33. | `LaterRepliesPushNoRegisterOut` |
| `coordination_reply_erases_the_threat` | 21 of 37 | The newest frame won, though DF16 has no field for the threat. An empty register erased a whole advisory in the same way. | DF16 keeps the threat of the same encounter. A frame with no advisory is not kept. | `ACoordinationReplyKeepsTheThreat…`, `AnEmptyRegisterHidesNoAdvisory…` |

All three now lack none.

**Cost.** An address keeps up to 6 s of its different frames, and a report reads them all. The time was not measured.
