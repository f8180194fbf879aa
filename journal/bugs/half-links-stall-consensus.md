# Links with half the room stalled consensus

**Found by** an independent tester (a model): `half_links_give_silence`.

**How it showed.** With each node's link held to 52% of its need, the feed was silent for up to 9 s, and reports were up to 6.2 s old.

**Causes,** from traces of real nodes behind `tc tbf`.

| cause | fix |
|---|---|
| Votes share a connection with blocks, and nothing bounded a gateway's unstored blocks while any node said that it took backlog. That word was itself stuck in the queue. One gateway had 32 blocks ahead of its votes, and etcd lost its quorum. | On links that were lately full, a gateway takes nothing while a block has waited 125 ms to be stored, or 600 ms amid backlog. |
| Agents took a gateway that put traffic off for a failing one, and sent everything to a second too. | Such a refusal excuses late receipts for 300 ms. |
| At the peak, uploads alone are 10 to 12 of a link's 12.6 Mbit/s, and they crossed it before they were put off. | [Gateways tell agents the windows](../../docs/station-protocol.md#thinning). |
| Links counted as full only with two choked senders. Agents often all end at one gateway, which then queued 60 blocks. | One sender is enough to keep them full. |

Three real nodes, 12 s at 52% and 2 s after, two or three spells a run. The share is of the reports that came without the limit, and counts only those on time.

| | | longest silence | oldest report | share |
|---|---|---|---|---|
| 50 stations | before | 7.6 s | 1.7 s | 20, 71% |
| | now | 0.6 s | 1.2 s | 85 to 90% |
| the peak | the first two fixes | 10.3 s | 10.4 s | 14, 19% |
| | now | 0.6 s | 1.1 s | 87, 89% |

**Tests.** `FullLinks.ThatUploadsAloneWouldFillStillGiveReportsAndLoseNothing`, `Gateway.BoundsItsQueueOnFullLinksThoughAnotherTakesBacklog`,
`Gateways.SendsNothingTwiceWhileAStalledGatewayPutsTrafficOff`, `ThreeNodes.OneSenderIsEnoughToShowThatLinksAreStillFull`.

**Cost.** An optional message in the station protocol. An agent leaves a gateway that dies amid an overload up to 190 ms later. `receptions_put_off` does not count what agents hold back.

**Tried.** The bound of 125 ms amid backlog too. In the simulation at 100 Mbit/s a backlog then put fresh traffic off, as it did in 17 runs of 60 with 300 ms and 4 with 500.

At first [any refusal excused a gateway](contests-on-a-full-link.md).

**Links that suddenly had a third of the room still stalled,** as `AThirdOfTheRoom.GivesNoLateReport` showed once it had its 60 seeds back: for 5 to 8 s in four runs, and with other draws reports were up to 2.1 s old in three of 120.

| cause | fix |
|---|---|
| Links count as full once two senders are choked. The second shows only as its messages arrive, 600 ms late behind what agents sent it again. | A gateway bounds its queue as soon as any other has been choked. |
| Blocks that had no answer for 1 s were sent again, into the queue that held them. | None is sent again while links are full. |

No report is now over 1.4 s old in 180 seeds. Having the first choked gateway turn its agents away as well gained next to nothing, and was not kept.

**What remains (open).** Ticks then go on, but so little is taken in that a few aircraft have gaps of over 1.5 s, and over 3 s in four runs of 180 (`KnownBug.LinksWithAThirdOfTheRoomLeaveGapsInTheReportsOfAFewAircraft`).
Agents before 0.6.0 do not thin, so at the peak they still fill such a link (`KnownBug.AgentsThatDoNotThinCanFillLinksAndStopReports`).

Gateways also dropped a station's word of a lost lock if it fell outside a window. They now keep it (`Ration.KeepsWordOfALostLock`).
