# The station agent: its clock, its spool and its CPU

## A counter is never steered

A 12 MHz counter has no date. The agent could keep it close to the wall clock, but each correction
would be a step or a change of rate that calibration has to find again. So the wall clock is read
once, to place the counter's start, and a 53 ppm crystal is left to run 4.6 s a day away from UTC.
The engine learns that lead from `delivered`.

Garbage can parse as a frame, and one wild stamp would then be taken for a reboot. So a stamp that is
120 s out of line is dropped unless the next agrees with it. A real reboot loses one frame. The real
capture `ulss7.beast` steps backwards between copies of its frames, which rules out "time must rise".

## The spool remembers no acknowledgements

| option | why not |
|---|---|
| Write only what is still unacknowledged after 1.5 s. | Kind to an SD card, but a crash in an outage loses 1.5 s instead of 0.1 s. |
| Log acknowledgements beside the runs. | A second format and a second sync, only to avoid repeats that the cluster ignores anyway. |

A segment is deleted when all of it is settled, and is otherwise sent again whole. After a 20 s outage
at 2,000 receptions/s that repeated 6,000 to 21,000 receptions, with segments of 256 kB.

Closing segments by size was a bug. The unit tests appended 200 receptions at a time and passed. The
test on real processes sent 75,000 in a burst, which made one segment larger than the 32,000 that the
sender holds. It was loaded, given back and loaded again without end, and nothing was ever sent.
Segments now close at 8,192 receptions, and a `static_assert` ties that to the sender's bound.

## CPU is wake-ups

The target is 2% of a core at 2,000 receptions/s. I assumed that TLS and encoding would dominate. The
first sign that they did not: agents hearing only 150 receptions/s used 1.9%. Measured with
`bench/station_cost.py` on a shared virtual machine at a load of about 30:

| version | receiver writes every 1 ms | every 50 ms |
|---|---|---|
| poll every 5 ms | 4.5% | 1.5% |
| wait for input, read at most every 10 ms | 3.7% | 0.9% |
| and take the socket out of the event loop between reads | 2.4% | 0.9% |
| and read at most every 15 ms | 1.6% | 0.9% |

The second row gained less than it should have. A profile put 52% in `epoll_wait` and 7% in OpenSSL.
Asio keeps every socket registered, so each packet woke the thread although no read was pending.

The gap adds nothing to a receiver that writes in batches further apart than that, and 7 ms on average
to one that trickles.

## An hour without a link

A real agent took 2,000 receptions/s while its three nodes were frozen for 3,600 s. It spooled 7.2 million in
154 MB, dropped none, and stayed within 19 MB. The nodes then served again by themselves.

That run did not show that all arrive. The benchmark allowed 90 s for draining, on the guess that a gateway's limit of
240,000 a second set the pace. One agent sent about 43,000 a second, so it was stopped with 4.04 of 7.56 million
saved and 76 MB still in its spool. The benchmark now waits for the spool. A second run wrote as many in a pause
of 90 s, and all 7,605,260 were exported, each once. The whole hour has not been repeated to its end.

## The sender's rules

| rule | value |
|---|---|
| Upload once every 25 ms, to arrive just before the node reads. | A round trip and 2 ms before the moment, in each 25 ms, at which the earliest receipts come. |
| Hold connections to two nodes, and send to one. | A keep-alive every 500 ms on an idle one. |
| When a receipt is overdue, or the node is busy, send all that is unacknowledged, and all that is new, to both. Stay with the preferred node if it catches up, and otherwise move. | Overdue is 1.25 times the usual wait plus 40 ms, within 110 to 600 ms, or up to 400 ms past a longer link's round trip. Each alarm adds 30 ms, which fades in 10 s. |
| Ration sending twice, so that an overloaded cluster gets no worse. | 1.5 s, refilled at a tenth of the time that passes. |
| An empty receipt that answers no keep-alive means that the node has the receptions on two disks and waits for an election. Another node would do no better, so nothing is overdue for now. | For 110 ms. The node repeats it every 50 ms. |
| With no ration left, just move: from a node that does not answer a keep-alive, or that saves nothing. | The latter at most every 2 s, unless the last move brought a receipt on time. Send the new one nothing that the old one has had, unless a receipt came on time in the last 1.2 s. |
| Shun a node that failed, and connect to a third. Return once the preferred one has saved an upload that went to both. | 250 ms, doubling to 1 s if it is unreachable and 8 s if it serves badly. While a node is slow to answer, dial the next after 0.4 s, and wait four times as long for each further one; eight times that while a better node serves. |
| Do not dial that third node together with every other station. | At a random time within 2.5 s, or 30 ms for each station of a node if that is more. At once if the node in use is silent, or nothing has been saved for 400 ms. |
| Let slowness cause no handshakes. | Dial no stand-in for a node that still saves, however late. Hang up on spare lines at most every 30 s. |
| Give a connection up. | No receipt for 5.5 s while one is owed, or no answer to a keep-alive in 3 s, each past the least round trip. No connection in 6 s, or no handshake in 9 s. |
| While nothing is saved, dial a third node in place of a second that has had its chance. | After 400 ms if it is busy or silent, and otherwise 750 ms. |
| Send old receptions as backlog on a third connection, and only while fresh ones keep up. | Older than 1.5 s, or 100 ms once no node has been heard for 1.5 s. 128 may be unacknowledged at first, twice as many after each round trip in which they were saved, and half as many when fresh receipts are 200 ms slower than at best, after which it grows by quarters: 12,288 at most, and 250,000 for all of a node's stations together. After a refusal wait 250 ms, doubling to 4 s; after one of fresh receptions, 2 s and a random time as for a third node. |
