# Setting tick time back

## Problem

Tick time jumped forward with most nodes' clocks, and came back only by a slew of 5%. Two nodes that started 60 s ahead with no
station therefore stopped reports for 20 minutes, and an hour cost 20 hours. A cold start with wrong hardware clocks is this case.

## Options

| option | new cluster that starts ahead | history that is already ahead | cost |
|---|---|---|---|
| Jump only when stations agree (unbuilt). | Not helped: the first cut has to take some time. | Not helped. | After a long stop, tick time is wrong until a station connects. |
| Let tick time stand still (unbuilt). | Silent for as long as the error. | The same. | None. |
| Fork history before the jump (unbuilt). | Helped. | Helped. | Throws away acknowledged receptions. |
| **Set it back in a cut, and reset every stage.** | Helped. | Helped. | Tick time is no longer one rising run. |

The engine needed no change. A cut can already tell a stage to start afresh, and this one tells them all. The ledger survives that,
so `seq` and ids go on. Calibration takes a second or two again, when there were no reports anyway.

## Why it is safe

The promise is that each aircraft's times rise. The ledger forgets an ended target after 3 s of tick time, so it cannot keep
that promise alone. The proposer therefore goes back only to 2 s after the newest report, which its publisher has seen or looks up on
disk by `seq`. If it cannot tell, it does not go back. So if the stations were ahead too, and reports were published, silence
lasts as long as the error. Nothing better is possible without backdating.

It takes the stations' word as well as the nodes'. Without stations there is nothing to gain, and nodes that share a slow clock could
otherwise take a right time back.

A search by time is a binary search, which two runs of time would mislead. Each cut names the tick of the last step, and the
search goes from the newest run to older ones. The ticks that a later run overlaps have no reports.

## The slew

Tick time also followed most nodes at 5% against the stations, so a shared bad time server stopped reports after half a minute. It now
stops 500 ms from the stations' time.

## Measured

Three real nodes, two of them started 60 s ahead. Ten seconds later their clocks were put right, and `small` was played. One run each.

| program | first report after the traffic began |
|---|---|
| 0.2.0 | none in 35 s |
| a95d0c3 | 2.8 s, and replay matched |
