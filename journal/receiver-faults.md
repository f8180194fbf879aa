# Stamps out of line, and slow wall clocks

## Stamps

A stamp far from the last was dropped, and a second that agreed with it restarted the clock. So two untimed frames
in a row made two clock steps, and every pause in a recording lost a frame.

Listing the marks for "no time" mends only the marks that we know. Instead such a message is held until the next
ones explain it. A restart needs a clock that runs, which no mark does, and the old scale is kept in case the stamps
return to it. A recording is judged by order alone, since the time of reading it means nothing.

## Asking for Mode A/C

The Beast command is sent only to dump1090-fa and to serial ports. A server that never reads resets the connection
when it closes, and may lose what it had yet to send.

## Slow wall clocks

A reception cannot be handed over before it is heard, so UTC was taken from the second earliest agent. Two agents
that were 3 s slow therefore moved it by 3 s, and the other stations seemed to send from the future. Their least
lead crept back at 1 in 4,000, so putting the clocks right did not help.

| option | verdict |
|---|---|
| The median agent, or a low quantile. | Not built. Where most links are backlogged from the start, report times would be late by the backlog. |
| The least lead within a window. | Not built. A long backlog would move UTC. |
| Compare each agent's lead with its lead by the ticks. | Chosen. A backlog at the receiver is in both, and a slow clock in only one. |

With 12 of 32 agents slow by 0.2, 3 or 100 s, and free-running clocks, UTC stays within 30 ms.

## Stamps that are out of line

| what follows | it was | and so |
|---|---|---|
| Stamps in line with the earlier ones. | Garbage, or a mark for "no time". | It is dropped, however often the mark was repeated. |
| A stamp that runs on from it, under 24 h ahead in a recording. | A pause. | Every frame is kept, with its time. |
| A stamp that runs on from it otherwise. Going back, it must be Mode S. | A restart. | The agent follows, and goes back to the old clock if the stamps do. |

Garbage can look like a message, so one within two messages of garbage counts only if its stamp is in line with others.
