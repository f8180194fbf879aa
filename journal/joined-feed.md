# One picture from two centres

**The problem.** Two clusters get the same receptions and share nothing. A feed must show one picture through the loss of either, with no report over 750 ms old, no reply twice and no aircraft
as two targets. It must fill where the first centre lacks stations, and never where that withheld for doubt. The rules are in [consumers](../docs/consumers.md#two-centres), and the core in `src/feed/joining/`.

## What may be filled

| option | verdict |
|---|---|
| Show the union of both | It undoes the gate: whatever one centre withholds, the other may pass by a hair. Tried as a change to the final code, it failed 20 of 40 seeds, 6 with a reply twice. |
| A publication lists its doubts, and all else is filled | The first plan, not built. Every stage that can withhold must then say so, promptly, and for Mode A/C by place. A stage that forgets gives a wrong position. |
| Fill only on a station that the first calls silent | Needs nothing of the engine, but silence is declared after 3 s. A cut line cost 245 slots of 90 aircraft. |
| **A publication lists the stations that it lacks, and how far it has heard each** | Chosen: 0 slots. Doubt is then all that is left over, so no stage need know of the feed. |

A list of stations unheard for some 200 ms would not do. A quiet station often has such a gap just after it has delivered the very reply, which would make doubt look like lack. So the list has a time.

A station that has come back still counts as lacked for 6 s, because Mode A/C tracks take that long. At first that held for both centres at a cold start, and 0.6% of a run with no fault came from the second, in just the
seconds in which the gate withholds most. It now counts only if the other centre had the station sooner: 0.0%.

That left a hole. With half of the stations each, the second centre's first second or two were not filled, and an aircraft that left coverage then was never shown. `wam solve` on each half of `peak`, seed 13, has three
that only the second half reports, and only in its first 2 s. A station that the first calls silent now counts as lacked until it is heard. The engine lists it from that tick on, which costs less than to list all silent ones in every tick.

One case is a judgement. If the first lacks one station and doubts the aircraft for another reason, the second's report is shown, unless it uses a station that the first distrusts. The second has more evidence, and its own gate.

## The same reply, at two times

| margin between two centres' reports of one aircraft | in the simulation |
|---|---|
| 16 ms, with no estimate of their skew | a reply twice in 16 of 40 seeds |
| a fixed 500 ms | none twice, but 39 slots lost at a cut line |
| the median skew from the aircraft's motion, and its error | 6 slots |
| **that, made exact where most pairs are of the same reply** | 0 |

## Two grids of slots

Each centre cuts slots by its own time. With times 300 ms apart, contested stations cost 8.5 and 4.7% of the reports, and seed 436, with three cut lines, 1.3% of the slots. I had blamed the margin for the skew's error. That was wrong:
a report was converted to the other centre's time, where it fell in the slot already served, and its own centre then gave no other. Slots are now paired one to one, which alone takes all three cases under 1%.

If the times differ because one centre's receptions come later, the other's reports had all been passed over by the time that it fell silent. They now wait for that lead too. With the whole 150 ms on top they were 785 ms old, so half of it is added.

## Names and numbers

Matching Mode A/C targets only when a centre fails would use positions that are up to 5 s old, at the worst moment. Both feeds are matched all the time instead, with the odds that join tiles. With no matching, 38 of 40 seeds renamed aircraft.

Giving every track the lowest free number was rejected: that is the preferred centre's next, so one filled track would shift all later ones, and two feeds would agree on none. Tracks keep the centre's number, and others take the highest.

The simulation found three faults after its first 40 seeds had passed.

- Seed 323: a centre that was built anew gave an old id to another aircraft, within flight of the last bearer. A target is now known by its branch of history too, and by place across a new branch.
- Seed 969: targets of the old branch still counted as followed, and so kept the new ones from their tracks.
- Seed 594: a slot that a restart had left out was taken for one that had given way to the other centre, and was filled 1.2 s late.

Seeds 1 to 1,500 pass.

Saving the tracks once a second was not enough: 11 that had begun since were renumbered, and one number went to another aircraft. Appending new tracks within 10 ms was not either:
an independent tester (a model) killed a feed 25 ms after its first lines, and six numbers went to other aircraft. A tick with a new track now waits for that append, which no sync delays. After 30 ms it goes anyway, and so do later ones until the disk answers.
Waiting for each sync would tie displays to the disk, so a loss of power needs another defence.

| option | verdict |
|---|---|
| After a restart, give numbers from one fixed range | It failed the same tester's 135 restarts in a row. |
| One of six ranges in turn, for two minutes (e152795d) | It reused a number if over 100 tracks were unsaved, or if the disk had hung for those two minutes. |
| Reserve half of all free numbers | Not built. Each restart halves what is left, so twelve use up an ASTERIX source. |
| Past the reserve, take numbers from the time of day | Not built. It never withholds, but ASTERIX has only 12 bits of them. |
| **Give no number above a synced limit, and rest all below it after a restart** | Chosen. With 600 unsaved tracks and a hang of 6 or 130 s, none is reused. |

The limit counts once the rename of its file is synced too. It leaves 256 numbers free, but only 32 just after a restart, and 20 more each second, so that a row of restarts uses few.
The first margin was 512, which with the peak's 3,000 tracks and a minute's turnover passes 4,095 after one restart. So the margin grows only while many tracks begin, and a clean stop gives it back.
The price is that a feed which starts on a disk that takes nothing shows no new track for 60 s, or none at all if the last one was not killed.
Reading the numbers back from the joined file was rejected, since that is optional, and cut to an area.

## Starved processors

Three starved runs gave two second targets and one renumbering, and their records were not kept. One way to a second target was mended by reading (c346a3ab). The seeded test had missed the rest because its centres failed one at a time, and never lost a track.
`StarvedJoining` lets both centres and the feed stall, burst and shed at once. A shedding centre loses tracks, finds them again under new ids, and is sometimes 140 m off. It failed 94 of its first 100 seeds.

| kind | aircraft in 100 seeds | cause | now |
|---|---|---|---|
| another number | 328 | One centre ended a track while the other was stalled, and that one then went on with it. | It resumes its number. |
| two Mode A/C names in turn, or a reply twice | 275 | A centre's lost id still counted as followed, which was taken as proof that its new id was another aircraft. | Two are told apart only once a centre has reported them in turn. Until then the name last shown stands. |
| a Mode A/C name amid Mode S reports, or a reply twice | 118 | A rival counted only for two slots, and a late Mode S report could precede a Mode A/C one already shown. | A rival counts for as long as a display holds it, and such a late report is dropped. |

The first 100 seeds serve 0.5% fewer seconds of flight for this, and still 2% more than the better centre of each. Which kinds the three real runs had cannot be known. Seeds 1 to 2,000 pass.
The engine's own reports of 750 aircraft, 30% Mode A/C and some in formation, were also joined before and after. With no fault or a kill the figures are the same. With shedding, up to 0.07 point fewer are delivered, and one id fewer changes.

## A wrong description

The first version left a centre only for its verdict. A description with everything 500 m off fits itself, so that showed wrong positions for 9 s, until the verdict on ADS-B. It then showed a tenth of the aircraft for 2 s, which
gave way to a centre that was not allowed to fill. The worst 5 s was 1.2%. A centre that moves a site is now left before its first such tick, and the pictures are compared: 99.7%.

If the descriptions differed from the start, the preferred centre's reports went out until three Mode S aircraft were in dispute: 63 wrong reports of 90 aircraft, and every report of a Mode A/C aircraft
in a nearly empty sky. The rule asked for evidence against a report. It now asks for evidence for one that rests on a contested site.

| option | verdict |
|---|---|
| Hold the preferred centre's ticks for 150 ms, and withhold what is then in dispute | Not built. It delays all aircraft, and passes whatever the other has not reported or, for Mode A/C, has too far off to be matched. |
| Withhold an aircraft until it has been compared once | Not built. It costs each its first slot, and a later report may be the first to use the site. |
| **Show such a report only if the other centre's last one agrees. The second of a pair stands for both.** | Chosen. It needs no queue: 0 wrong reports, and no slot lost where both are right. |

A centre that is silent, or alone unfit for 3 s, is not waited for, so a survivor gives its picture. Without the 3 s, a cold start would show the centre that becomes fit a look sooner.
The price, only while sites differ: such reports are lost until then, and so are those of aircraft that only one centre can place. A dispute that stood when a centre was lost still withholds.
On real processes (`small`, seed 3, one run each) `misplaced` and `shifted-start` delivered 100% before and after, with the oldest report under 380 ms.

An independent tester (a model) restarted a feed that was rightly silent, with one centre wrong and the other dead, and got 7,974 reports 500 m off. The state file now has both descriptions and the dispute while sites differ.
A digest of the losing sites alone would have missed a dispute that nothing had decided.

The same tester undid a slip at the second centre, and 8 s later made one at the first: 288 reports were 500 m off. The second's verdict on ADS-B lasted 13 s past the undoing, so it was neither preferred nor asked.
For 20 s after a centre takes the other's description, ADS-B now counts for nothing against it. And one that leaves the other's description needs its word for 20 s, whatever ADS-B says, which covers a restart between the two.
A feed that restarted in the very second of the slip still showed 107 such reports, so a new feed takes both centres for just edited, unless the accused one was blind when it began.
Its test found one more report, borne out by a skew that was drawn from the shifted places themselves. A skew now counts for that only if it is surely under 0.5 s.
To ignore ADS-B after any edit was rejected: a small edit at the right centre would then bring up the wrong one.

## One thread decides

With one cluster each output has its own connections, and catches up from the cluster's disks. Joined so, two outputs could choose differently, and the record would not be what the controller saw. So there is one picture, kept for 60 s, and the outputs read that.

## Measured

`bench/two_centres.py FAULT...`, with 30 s of `peak` unless named. Six nodes, two players and the feed shared four cores of a machine that was two to three times oversubscribed. The runs were made as the code grew.

| fault | seed | worst 5 s | age max | Mode A/C id changes |
|---|---|---|---|---|
| none | 2 | 99.65% | 454 ms | 0 |
| first centre and a machine of the second killed | 2 | 99.65% | 355 ms | 0 |
| two machines of the first killed | 2 | 99.67% | 382 ms | 0 |
| one machine of each killed | 2 | 99.65% | 291 ms | 0 |
| first centre paused | 2 | 99.71% | 377 ms | 0 |
| a tenth of the first's stations misplaced | 2 | 99.64% | 327 ms | 0 |
| none | 1 | 99.68% | 405 ms | 0 |
| first centre killed | 1 | 99.66% | 428 ms | 0 |
| first centre and a machine of the second paused | 1 | 99.50% | 613 ms | 0 |
| first centre cut from its stations | 1 | 99.65% | 398 ms | 0 |
| half of the stations each | 1 | 99.49% | 449 ms | 0 |
| first centre upgraded from 5c9731b | 1 | 99.53% | 688 ms | 0 |
| misplaced, with both centres shedding for want of CPU | 1 | 98.33% | 513 ms | 0 |
| times 300 ms apart, each way; first killed | 1 | 96.77%, 97.97% | 688 ms | 0 |
| first killed, then the feed | 4 | 89.17% | 408 ms | 1 |
| all of the first's sites moved | 4 | 99.71% | 450 ms | 0 |
| `peak-corridor`: none; killed; cut; halves | 3 | 99.87%, 99.91%, 99.86%, 97.77% | 601 ms | 0, 0, 2, 0 |

None had a reply twice, a time that fell, a second target, a renumbered track, or a line that its centre's replay lacked. With times 300 ms apart the centres' slots are too, and the scorer fits one grid to each aircraft.
A restart after a kill costs the 0.5 s that keeps it from repeating. [Later runs](two-layouts.md#faults-of-two-centres) cover more faults.

## The rules of a dispute in 0.5.0

[Later ones](bugs/the-wrong-centre-was-shown.md) replace them.

So an edit is tried on the centre that is not shown, until the other has it too. If the feed finds sites placed differently, a report that uses such a station is shown only where both centres put the aircraft within 150 m,
which adds up to 150 ms to its age. With such a beacon, that holds for every report. A centre has no say once it is silent, has alone been unfit for 3 s, was the one edited, or distrusts its own place for the station.

While the two put three aircraft or more over 150 m apart, the log says so, nothing is filled, and the first is not taken back. ADS-B decides which
is wrong, or failing that it is the one last edited. ADS-B is not held against a centre that took the other's sites in the last 20 s.
Nor does it settle which sites are right for 20 s after they came to differ, or after the feed started, unless the centre was then blind. If their sites differ too, that centre is not shown even when the other is lost. If nothing decides,
the disputed aircraft are withheld, with all reports that use a station which the two place differently.

Mode A/C targets, and aircraft that share an address, are matched between the centres all the time, by place, motion and codes. A Mode A/C target is
withheld for 12 s after the other centre has shown what may be the same aircraft under another name, unless one centre has reported the two in turn.
A track that ends and returns within that time has its number again.
