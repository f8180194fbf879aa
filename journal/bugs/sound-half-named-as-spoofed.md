# Spoofing of half a network was blamed on the other half (open)

**Partly mended.** Found by `Console.interference`, which failed once after many passes. Its traffic, played 64 times to single nodes, named the sound half in 13.

**Cause.** `GnssWatch` took the median of the stations that were sound at that moment for the true time. The spoofer's first step upset every clock for about a second, so most stations seemed astray.
The three that were left were spoofed ones. They then judged all the others, for good.

| who votes | plays that name a sound station | of 300 seeds | verdict |
|---|---|---|---|
| Those that are sound now | 13 of 64 | 20 | Before |
| Of those, the ones that have not strayed for 60 s (ddd4e9f1) | 10 of 64 | | A wrong guess: I took it for a tie with stations back from jamming. |
| All that have had no spell of 2.5 s astray, nor lost their lock, for 60 s (443be889) | 0 of 128 | 14 | Odd network 900001060 then had four wrong reports. That was not traced. |
| The same, but only when no more than half are sound | 0 of 128 | 9 | Chosen for 0.5.0. Six more seeds name no station within 10 s. |

The seeds are 1 to 300 of the tests' flight, and were the same for each row. In 200 drags from 900080000, delivery went from 85.19 to 85.23%, with no wrong report.

**The mend.** Stamps show only that two groups have parted. A station is now named only if three in five say that it has moved, and one that was named in the last minute counts against its own side. The time is the median of all the others.
In a tie no station is named, and trust ends as before. Of 60 seeds, none named a sound station, and ten named none. All 48 plays of the console's traffic, at different phases of the tick, named ten stations in the struck area.

**A spoofed majority** then still had the others named. Beacons cannot help, since they too compare only stations with each other. Two things do. The side that lies under spoofed aircraft is named.
With no such aircraft, the smaller side is named only if its circle holds fewer of the other side than the other's circle holds of it. For a step of 3 µs, on seeds 1000 to 1019, each with and without spoofed ADS-B:

| stations spoofed | runs of 80 that name a sound station, before | after | that name none, before | after |
|---|---|---|---|---|
| 70 or 85% | 62 | 4 | 18 | 41 |
| 25 or 35% | 0 | 0 | 4 | 9 |

**Open.** If all but a corner is spoofed, and no ADS-B yet, the stamps are just those of a spoofer in that corner. `KnownBug.SpoofingOfAllButACornerIsBlamedOnTheCorner` has the recipe.
Naming no station without aircraft would close it, and hide every attack on clocks alone.

**Tests.** `TimeSources.SpoofingOfMostStationsIsNotBlamedOnTheOthers`, `Interfering.StationsAroundASpoofedMajority…`, `TimeSources.TheSoundHalfOfANetworkIsNotNamedAsSpoofed` and `TimeSources.ASpoofedThirdOfANetworkIsNamed`.
