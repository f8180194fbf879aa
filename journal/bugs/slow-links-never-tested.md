# A station on a slower link was never tested

**Found by** an independent tester (a model): `sky5/station_on_a_slower_link_is_never_tested` and `sound_airport_on_slower_links_goes_unreported`.

**Seen.** A station with a link of 350 ms and a cable fault of 500 ns spoilt 397 of 5,465 reports. A sound airport with six such links gave 2,946 of 8,400.

**Cause.** The sampler dropped each reception that came after those of the prompt links. Reports use them for 1.1 s.

**Fix.** The sampler still hands a reply over once the prompt links have delivered, and then remembers it for as long as a report could be made from it.
If a slower link adds to it, it is handed over again, and takes the place of the first in the evidence.
Waiting for the slowest link instead was rejected: one stalled link would then delay the finding of every other station's fault.

**Result.** The two scripts give 8,344 and 8,357 reports, and none is wrong.

**Cost,** with the fixes of [the border](region-border-hides-a-site.md) and [the quiet airport](quiet-airport-forgets.md). On two new seeds each of `peak`, `peak-corridor` and `corridor-half`,
delivery moved by under 0.01 point. Processor time rose by 4%, which is within the noise of that machine. A checkpoint holds 1.1 s of sampled receptions.

**Left as it was.** Ties between islands still use only a reply's first receptions, so aircraft do not tie an island on slow links to one on prompt links.

**Tests.** `SlowLinks.*`, `Evidence.AReplyThatComesAgainWithMoreHearingsCountsOnce`.
