# An ASTERIX file that caught up left a removed station out of its reports

**Found by** an independent tester (a model): `file_catches_up_across_an_edit`.

**How it showed.** A file's feed was stopped, a station was removed, and the feed caught up. 169 of 699 reports lacked that station in I020/400.

**Cause.** A publisher's welcome has the present description, also before old ticks, and only the stations in it had numbers.

**Fix.** A station that the description lacks has its id as its number, as it had before, unless that is over 255 or another's.

**Test.** `Asterix.AReportNamesAStationThatHasBeenRemovedSince`, `Site.ARemovedStationDoesNotGetAnothersNumber`.

**Cost.** None.

**The rest.** CAT019 of those seconds still listed the present stations and voters, and a removed station with a larger id had no number. Version 4 of the feed protocol
now sends a *past welcome* ahead of ticks that are older than the present settings. The publisher finds it in a checkpoint and the cuts since, once for each such subscription, and then follows the cuts.
The consumer keeps welcomes by tick. It is a message of its own, because an ordinary welcome with a lower `since` means a node on an old disk.
`Feed.AFeedThatCatchesUpAcrossAnEditHasEachTicksOwnDescription`.

Reports that outlive their receptions [needed more](old-reports-lose-their-description.md).
