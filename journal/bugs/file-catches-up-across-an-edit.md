# An ASTERIX file that caught up left a removed station out of its reports

**Found by** an independent tester (a model): `file_catches_up_across_an_edit`.

**How it showed.** A file's feed was stopped, a station was removed, and the feed caught up. 169 of 699 reports lacked that station in I020/400.

**Cause.** A publisher's welcome has the present description, also before old ticks, and only the stations in it had numbers.

**Fix.** A station that the description lacks has its id as its number, as it had before, unless that is over 255 or another's.

**Test.** `Asterix.AReportNamesAStationThatHasBeenRemovedSince`, `Site.ARemovedStationDoesNotGetAnothersNumber`.

**Cost.** None.

**Still open.** CAT019 of those seconds lists the present stations and voters, and a removed station with a larger id has no number (`KnownBug.AFeedThatCatchesUpAcrossAnEditHasThePresentDescription`).
The whole fix is a welcome of the tick's own time. But stored reports do not hold their description, so a publisher would read a checkpoint and its cuts for each catch-up. And a consumer
ignores a welcome that is older than one it has had, which protects it from a node on an old disk. So that takes a new version of the feed protocol, and was not tried.
