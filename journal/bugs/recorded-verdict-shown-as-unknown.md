# A slow node made the console call a recorded verdict unknown

**Found by** `Console.playback`, on a starved machine.

**How it showed.** The top line of a past moment said "UNKNOWN, no node answers" beside that moment's figures.

**Cause.** When reading the recording took over 3 s, the page took the present for out of reach, and said so in the place of the past's verdict.

**Fix.** The moment that was asked for keeps its verdict. The banner says that the present is unknown.

**Test.** `Console.playback` kills all nodes while a past moment is shown.

**In the same run,** `Console.browser` looked back to when its browser had started, which under load was after its station fell silent. It now dates that from the traffic. `Console.verdict` and
`Console.interference` saw a true `overloaded`: four clusters and browsers shared three cores, where `scripts/test` gives each six.
