# An independent check of the promises

The scorer and the fault suite were written with the system, so they may share its mistakes.
`tests/checker` was written from the requirements and `docs/`, without reading the source or
the other tests; only the later checks of two centres were written with sight of them. Its README defines each check. Each run below was made once, at `peak-corridor`
unless it names another load.

## Release 0.7.0

Whoever made these runs wrote none of the product, but read its source to choose cases and to find causes. The machine's load was mostly 45 to 160 on 32 cores, so ages and silences count only beside a control.
**No run lost an acknowledged reception, repeated a report or replayed differently.** The latest parts come first, and three testers made them.

The first two are of `a81f41e2`. The release differs from it in one change to the product, `67633cc7`, which [fits 101 to 300 stations in regions again](one-region-and-a-deep-low.md). That bears on the peak, and not on `nation`.

### Ten minutes at full size

**Question.** Do the promises hold for ten minutes of `nation` on separate machines, through every kind of fault? This is one run, seed 65002, on twelve nodes of 4 cores. Six would not do: the run leaves 55 GB, and a machine had 7.3.
Hosts took 0.04 to 0.63 core from a node, and up to 0.55 from a sender.

**31 of 32 checks were kept, and `recovers` was broken.** All 2,522,107,389 receptions were acknowledged, and exported once with a node stopped. Replay, the stored reports and a consumer that kept being killed all gave the feed's 2,485,091 reports.
None was late, over 150 m off or a second target. Four had an altitude over 200 ft off, and 101 a wrong squawk. The longest silence was 269 ms, but for the loss of all power.

| at, s | fault | worst 5 s, % | oldest report, ms |
|---|---|---|---|
| | none, with the cold start | 99.7 | **1,207** |
| 16 | A voter is killed, and returns empty after 4 s. | 99.6 | **1,183** |
| 35 | Another pauses for 5 s. | 99.8 | **1,205** |
| 55 | The third is killed, for 6 s. | 99.8 | **1,205** |
| 83 | Two voters are stopped for 8 ms of every 20, for 25 s. | 99.8 | **1,224** |
| 125 | A voter is cut off for 8 s. | 99.8 | **1,172** |
| 148 | A voter's disk is held to 5 MiB/s for 12 s. | 99.8 | 739 |
| 177 | A node loses power, for 3 s. | 99.8 | 503 |
| 203 | A voter loses power, and returns on its disk of 72 s. | 99.8 | 673 |
| 239 | A node pauses for 20 s. | 99.8 | 524 |
| 277 | What a voter sends is lost for 8 s. | 99.8 | 512 |
| 303 | A voter is cut off for 30 s, and its vote passes on. | 99.8 | 541 |
| 352 | A node is dead for 70 s. | 99.8 | 533 |
| 444 | A node loses power, and returns empty after 3 s. | 99.8 | 537 |
| 474 | A voter pauses for 5 s. | 99.8 | 559 |
| 505 | All twelve lose power, for 6 s. | 0 | 755 |
| 572 | A voter is killed, for 6 s. | 99.8 | 673 |

- **The node that was wiped at 444 s was still refilling at 861 s,** when the four minutes that follow the traffic were over. It had 511 of some 8,700 ticks left, or about 25 s of work. It had not stalled, and status rightly withheld the all-clear.
- **It refilled at 10 MB/s, also in 255 s with no traffic,** which is a third of the stated limit. That is 22 ticks a second, where history has 20. So at this size a refill takes about as long as the history that is kept, and the cluster has no all-clear meanwhile. Six nodes had managed 16 MB/s. The cause is not traced.
- **The goal of 750 ms was missed in the first 145 s,** faults or none. No report there took over 228 ms from its tick to the consumer, so the age arose before the tick. A starved sender would do that, but it was not shown.
- The worst 5 s of Mode A/C alone had 95.2%.

### An unbroken hour at the peak

Three nodes, the load and the consumers shared seven cores, at a raised priority, with up to two of the customer's scripts. The seed was 72101. Retention was 5 minutes, and an archive was added to through the cluster every 45 s. **All 33 checks were kept.**

| | |
|---|---|
| faults, each on the all-clear, and at most 60 s apart | 209: 54 kills, 38 cuts, 25 losses of power, 21 old and 14 empty disks, 20 pauses, 19 deaths of etcd and 18 lost machines |
| receptions | All 503,439,666 were acknowledged, and the archive has each once. So has any pair of folders, of what had not expired. |
| reports | The archive's replay and its stored reports gave the feed's 5,345,042. None was late, over 150 m off or a second target. 249 had a wrong squawk. |
| delivered; in the worst 5 s of any fault; of the run | 99.91%; 99.6%; 98.2%, and 86.4% of Mode A/C |
| the oldest report; the longest silence; the slowest return | **1,106 ms**; 384 ms; 7.5 s |

Five faults missed the goal of 750 ms, all in one minute, and so did the time with no fault, with 804 ms. In that minute no report took over 52 ms from its tick to the consumer. It was not traced.

The release's own engine then had one drill of 150 s at the peak, at `03960b51`, seed 72102. It kept all 33 checks through eight faults, and the oldest report was 512 ms old.

### The customer's scripts at the release

255 of the 281 were run again, on builds from `1e0d5d41` to `a81f41e2`, and **240 pass.** The other 26, of `stress`, `stress5` and `record5`, need more cores or time than there was. Two of those failed when they were [last run](#the-customers-scripts).

| script | result |
|---|---|
| `sky5/misplaced_station_at_a_region_border…` | **Fails** in one world of six, with a gap of 94 s and no wrong report, as with 0.6.0. |
| `audit/clocks_behind_utc`, `field/gps_time_a_second_slow` | **Fail,** as with 0.6.0. They deliver 15 and 31%. |
| `record5/flapping_site_gives_late_reports` | Passes, in one run, with 1,448 ms. |
| All 19 of `field6`, `sky6`, `stress6` and `user6` | Pass. `rough_survey_costs_sevenfold` now costs 1.5 times. |
| Seven upgrades | They need a program of 0.2.0 or 0.4.0. |
| `kill_strands_a_file…`, `stray_stamps_live`, `ordinary_terrain_files_refused` | They could not run here with 0.6.0 either. The second needs over three cores, and the third GDAL. |
| `etcd_3_6_never_serves` | It reads a file that no longer exists. |
| `turning_aircraft_renamed_at_failover` | **Not shown.** It waits for a fast Mode A/C report with no velocity, and none came in two runs. With 0.6.0 one does, and it passes. |

Four passed only at a later try, with more room: `gnss_peak_is_shed`, `gnss_height_missing…`, `full_disks_drop_reports` and `leavers_written_off`. Their first runs shared three cores with a cluster of twelve nodes.
That cluster rehearsed the ten minutes on a small world. It kept all 32 checks once. On busier cores, at `eae66cb2`, it was silent for 30 s after the loss of all power and broke three, with no control.

### Known issues that had no test

Eight of them were given one. Two were set beside 0.6.0, on new seeds.

| find | 0.6.0 | when tested | now |
|---|---|---|---|
| Reports over 150 m off in a cold start of `dense-radio`: seed 105; eight new seeds | 10; 0 | 22; 0 | 0 with seed 105. [Mended](bugs/first-fit-learns-a-guessed-rate.md). |
| Neighbours stamp at random, in eight new worlds: reports over 150 m off; delivered | 7; 75.5% | 13; 74.1% | Open. Single worlds differ by up to 30 points, either way. |

### At full size, after the mends

**Question.** Do the mends of [the first run](#at-full-size) hold on six machines of 4 cores? This is one run of `nation` for 240 s, at `6ff418ff`, seed 52001. Hosts took 0.01 to 0.44 core from a node, and up to 1.0 from a sender.
Most of the engine's changes, and later ones to the ramp and overload, came after it.

**All 32 checks were kept.** All 1,009,482,258 receptions were acknowledged, and exported once with a node stopped. Replay, the stored reports and a consumer that kept being killed all gave the feed's 944,937 reports. None was over 150 m off.

| at, s | fault | worst 5 s, % | oldest report, ms |
|---|---|---|---|
| | none, with the cold start | 99.2 | **1,126** |
| 20 | A voter is killed, and returns empty after 4 s. | 99.5 | 475 |
| 39 | Another pauses for 5 s. | 99.7 | 675 |
| 59 | The third is killed, for 6 s. | 99.8 | 474 |
| 80 | Two voters are stopped for 8 ms of every 20, for 25 s. | 99.8 | 705 |
| 121 | The third is cut off for 8 s. | 99.7 | 533 |
| 144 | A voter's disk is held to 5 MiB/s for 12 s. Status named it in 4 s. | 99.7 | 631 |
| 172 | A node loses power, and returns empty after 3 s. | 99.8 | **791** |
| 191 | All six lose power, for 6 s. | 0 | 769 |

- Reports were back about 9 s after the last restart, for 43 s, and the backlog was in within a second of the traffic's end.
- The starved voters cost nothing, but these nodes used only a core each, and the hosts took far less than in the first run. So this does not show that shedding can no longer feed itself.
- **The ramp opened too fast.** At 4 s all six nodes were short of CPU, and what was put off went from 41% back to 96%. The oldest report was probably then.
- **The last refill took 166 s** for 3.3 GB, and 100 s of that on idle nodes, at 16 MB/s. There was no all-clear meanwhile.
- The worst 5 s of Mode A/C alone had 88.6%.
- The audit took 323 s, for 1,312. Export was never the cost: its digest takes seven times as long, and three machines now share that.

### An earlier hour at the peak

Three nodes, the load and the consumers shared three cores, at a raised priority. The machine's load was 92 on average, and its host took under 0.01 core. The commit was `6efb6e8f`, and the seeds 50101 and 50102. Retention was 5 minutes, and an archive was added to through the cluster every 45 s.

| | |
|---|---|
| faults, each on the all-clear | 126: 41 kills, 24 cuts, 13 empty and 12 old disks, 12 losses of power, 10 pauses, 9 deaths of etcd and 5 lost machines |
| receptions | All 520,257,359 were acknowledged, and the archive has each once. So has any pair of folders, of what had not expired. |
| reports | The archive's replay and its stored reports gave the feed's 5,374,754. None was over 150 m off, or a second target. |
| delivered; in the worst 5 s of any fault; of the run | 99.92%; 99.7%; 99.2% |
| the oldest report; the longest silence | 648 ms; 197 ms |
| the slowest return; refills | 8.6 s; up to about a minute |

**The faults paused from minute 15 to minute 34, by a mistake in the checker,** which also marked `recovers` as broken. It found a wiped node with 65% of its blocks at the all-clear. The rest had just expired, and the other nodes deleted it 5 s later.
The check now waits for that. A second injector took over the running nodes, without lost machines. The other 32 checks were kept.

### New worlds

`wam solve` ran on worlds of drawn sizes, radio and clocks, beside 0.6.0 and `6efb6e8f`. Sixteen had many newcomers, strangers on known codes, emergencies and changed callsigns, and each thing's first showing was timed. In 56 smaller ones faults began in mid-run.

The last build was `2e7727a0`, which has the release's engine. It gave the same bytes on one thread and three, in all sixteen.

| first shown | cases | later than at `6efb6e8f` by 1 s; by 5 s; never | sooner by 1 s | later; sooner than 0.6.0 |
|---|---|---|---|---|
| a new Mode S aircraft | 344 | 0; 0; 0 | 0 | 1; 0 |
| its emergency | 516 | **4; 1; 0** | 1 | 3; 1 |
| its new squawk, or callsign | 2,281 | 3; 0; 0 | 3 | 8; 3 |
| a new Mode A/C aircraft | 748 | 35; 9; 3 | 34 | 36; 79 |
| its emergency's code | 225 | 7; 1; 1 | 9 | 11; 10 |

No lean shows beyond chance, but single cases move by seconds with each change of the engine. Two Mode S emergencies come a slot of 5 s later than in both older builds, since a commit up to `8441c0f9`. That was not traced.
At `5791ac50` an aircraft that switched on with 7600 waited 16 s for a report, for 1.6 s. That went with the next change, and was not traced either.

| in the 56 worlds with faults | 0.6.0 | `6efb6e8f` | `2e7727a0` |
|---|---|---|---|
| delivered, %: Mode S; Mode A/C | 87.7; 73.1 | 87.2; 71.9 | 88.3; 73.0 |
| reports over 150 m off; second targets | 15; 0 | 8; 1 | 6; 1 |
| Mode S: p95, m; in the ellipse, % | 25.2; 92.0 | 25.5; 91.4 | 25.9; 91.5 |
| changes of a Mode A/C id | 83 | 87 | 90 |

| find | 0.6.0 | now |
|---|---|---|
| Six of nine stations scatter for 11 s, as two echoes begin. | Back in 15 s. | **It was silent for good.** Mended, with `KnownSeed.StationsAreLetBackIn…`. |
| 22 noisy stations with surveys 10 m off, and traffic far outside | 92% in the 95% ellipse | **72%.** Three other worlds lost 5 to 7 points. Open: `KnownBug.RoughSurveysOfNoisyStations…`. |
| The first report of a crowd's evident track, on four stations | | One was 406 m off, at `ea2deaf2`. The sixteen worlds still have one report over 150 m off, for 0.6.0's two. |
| The backup's timer after the upgrade, and false answers of status | | [Found by following the guide](guide-check.md#from-the-packages-on-a-cluster-that-grows), and mended. |

### Drills on the last changes

Each lasted 90 to 140 s, while the machine's load was 60 to 160.

| commit | drills, with their load and seed | broken |
|---|---|---|
| `4bc244a4` | `amid-ramp` (`wide`, 50201), `flicker` (`faulty-time-sources`, 50202), two centres' `lose-centre` (`modest`, 50203) | Nothing. |
| `ea2deaf2` | `stalls` (`wide`, 50205) | Nothing. |
| | `overload` (the peak, 50204), on cores that others shared as equals | **Three silences, of up to 4.8 s,** and status with them. It had no control. |
| `4070f990` | `overload` (the peak, 50206), at a raised priority | Nothing. The longest silence was 598 ms and the oldest report 1,304, for 0.6.0's 413 and 1,025. |
| `8441c0f9` | `flicker` (`modest` and 2,100 disabled stations, 50207), `mixed` (`modest`, 50208) | Nothing. |
| `ed2c6e83` | `multiple` and `amid-ramp` (`wide`, 50209 and 50210) | Nothing. |
| `5791ac50` | `single` (`modest`, 50211); `overload` (`wide`, 50212), at a raised priority | Nothing. That overload's longest silence was 876 ms. |
| `2e7727a0` | `flicker` (50 stations with dense radio, 50213) | Nothing. |

A trial of the mended `overload` at `6efb6e8f`, at a low priority, had a silence of 2.4 s.

Two of the three scripts of `user6` pass. `explain_says_nobody_heard…` cannot run, since its overload no longer leaves a gap. With a deeper one, none of 20 answers said that nobody heard an aircraft, **but none named the overload** in its first line.
`console6` has no script. The project's own tests of the page passed in Chromium, at `5791ac50`.

### What is promised besides

| promise | source | check | result |
|---|---|---|---|
| Over 240 stations ramp up, and what is left out is saved once. | architecture | `amid-ramp`, `saved_once` | Kept. |
| Ticks of 50 ms change nothing but the age. | changelog | all drills on `wide`; the fault suite; two worlds scored with each length | Kept, but for an archive's `--keep`. |
| An overload gives fewer reports, on time and without silence. | promises | `overload` | Kept at the peak. **Broken on a thin, large network.** |
| Stations move to the faster of two survivors. | computing | `slow-survivor` | No promise broken. The move itself was not counted. |
| Replay takes overdue ticks and late crowds as the feed did. | architecture, computing | `stalls`; 9 archives that end between a tick and its ruling | Kept. |
| `--cluster` gives what the folders give. | replay | Six commands on five nodes, with one dead, refilling or old; an export as one dies or pauses. 225 runs of `archive` amid 70 faults, and a restore. | Kept. |
| The upgrade keeps `seq`, track numbers, ids and the whole recording. | changelog | Three clusters of 0.6.0 with its agents or player, and feeds. Two had been wiped and edited, and in one a voter crashed. Packages were not used. | Kept: 158 of 161 Mode A/C ids lasted. |
| Fewer fits, the sieve and 12 stations give no more wrong answers. | changelog | About 70 new worlds of 90 stations, solved by both releases | See the finds. |
| A sound station is not named in trouble. | receivers | 20 agents under 8 aircraft, for 5 minutes, three times | One was `deaf` for 5 s, too briefly for the alert. |

### At full size

**Question.** Do the promises hold for `nation` on six machines of 4 cores, through real losses of power? One machine can give neither the cores nor such a loss.
This is one run of 330 s at `7b5c3630`, seed 41001, by [these steps](../tests/checker/README.md#on-separate-machines). The hosts of three nodes took up to half of their time.

All 1,389,686,173 receptions were acknowledged, and exported once with a node stopped. Replay, the stored reports and a consumer that kept being killed all gave the feed's 1,052,858 reports. None was over 150 m off.
**`on_time`, `no_silence`, `no_gap`, `honest_status` and `recovers` were broken.**

| at, s | fault | worst 5 s, % | oldest report, ms |
|---|---|---|---|
| 28 | A voter is killed, for 8 s. | **53.8** | 1,344 |
| 57 | Another pauses for 5 s. | **75.0** | 1,140 |
| 80 | The first returns on an empty disk. | **60.7** | 1,210 |
| 131 | The third is cut off for 12 s. | 98.5 | 1,172 |
| 168 | A voter loses power. | 99.6 | 1,069 |
| 194 | A disk is held to 5 MiB/s for 20 s. | 99.5 | 1,089 |
| 237 | A node returns on its disk of 15 s. | 99.7 | 1,010 |
| 274 | All six lose power. | **0** | **59,539** |

- **For the first 115 s, 41 to 96% was put off,** faults or none, and four reports were up to 1,535 ms old. Two voters were kept from running 30 to 45% of the time, and status blamed full links. It ended by itself while they were as starved, so the shedding may have fed itself. That is open, and `TwoSlowVotersOfSixNodes…` is the nearest test.
- **No report came for 58 s after the last fault,** 43 s of it with every node back. Checkpoints had come half as often since ticks grew longer, and a span's first one cancelled the voters' turns, so 25 s were computed again. Two nodes did all of that, one of them the slowest, while four idled. `8c5e601d` and `7afe6d5e` are to mend both, which has not been tried at this size.
- The backlog of 600 million took 14 minutes, on idle nodes. A refill waited for it, so there was no all-clear in the 4 minutes allowed. `0f99856b` raises that pace.
- Through the cluster, export took 1,312 s with its digest, and replay 487 s.

### On one machine

`wide` has 260 stations and 1,000 aircraft. A plus marks 200 disabled stations, for ticks of 50 ms. Runs lasted 90 to 200 s, on three nodes unless a number follows the drill.

| commit | load | drills, seeds | broken |
|---|---|---|---|
| `0c2ce223` | `wide` | `single` 12001, `multiple` 12002, `flicker` 12003, `mixed` (5) 12004, `tangle` 12006, `amid-ramp` 12301 and (5) 12304, `slow-survivor` 12303, `wipe-in-turn` (6) 12307, `clocks-ahead` 12308 | Nothing. The oldest report was 524 ms old, or 1,273 ms with a slow survivor. |
| | `peak-corridor` | `single` 12005 | Nothing. |
| | `modest`+ | `fork` 12306; two centres: `lose-centre` 12201, `flap` 12202 | Nothing. |
| | `wide` | `amid-fits` 12305 | **`no_silence`: 21%,** where 0.6.0 broke it with 63%. One answer of status. |
| | `wide` | `overload` 12302 | **Four silences of up to 2.1 s,** and status with them. 0.6.0 kept every check. |
| `6fc60963` | the peak, with ticks of 50 ms | The fault suite with its timing, 12501 | Nothing in 36 cases; `pause-60s` was skipped. |
| `0f99856b` | `wide` | `flicker` 12601, `multiple` (5) 12602, `amid-ramp` 12603, `slow-survivor` 12604 | Nothing. |
| | `modest`, and + | `tangle` 12605, `stalls` (4) 12612 and 12613 | Nothing, with 212 and 274 overdue ticks. |
| | `wide` | `overload` 12302 | **A silence of 12.7 s, and 47 reports up to 1,877 ms old;** status and the verdict with them. |
| `754b096d` | `wide`; `peak-corridor` | `mixed` (5) 12801; `single` 12802, `overload` 12701 | Nothing. The overload's longest silence was 1,236 ms, beside 434 ms for 0.6.0, and its worst 5 s 22% for 40%. |
| `4b481aba` | a crowd that is late, + | `stalls` 12901, `flicker` 12902 | `no_silence` in the second: 44% of Mode A/C in the worst 5 s, where `wam solve` has 69%. The load was 140. Not traced. |
| `31a25fc1` | `wide` | `multiple` (6) 13001, `stalls` 13002 | Nothing. |
| `84e10d49` | `wide` | `stalls` 13101, `single` (5) 13102 | Nothing, nor in a fourth upgrade from 0.6.0. |

In the overloads on `wide` a node was left 0.08 core, on a core that others shared, and ticks came 400 ms apart. That is probably under the cost that nothing can shed, but I did not show it.

### Finds

| find | 0.6.0 | when found | now |
|---|---|---|---|
| 236 stations return beside an airport's 24, and the ramp silences those too. | 0.12 s of silence | 1.7 s | 0.16 s, by `3c497b6e` |
| `wam archive --keep 2m`, with ticks of 50 ms | | 379 s kept; 179 s with short ticks | `9fea9c40`, with a unit test |
| An edit puts 26 of 260 sites 1 km off for 20 s. Two seeds. | 97.0 and 97.3% delivered | 78.9 and 76.0% | 97.6 and 95.8%, by `a1d4e606` |
| Neighbours stamp at random, in dense radio. Five chosen seeds. | 4 reports over 150 m off | 34 | 10, at `754b096d`. On three new seeds, 5 for 0.6.0's 37, so counts vary widely. |
| Heavy multipath in dense radio: Mode S reports in their 95% ellipse. Four seeds. | 94.0 to 95.4% | 88.7 to 92.2% | 94.0 and 95.4% on two of them, by `84e10d49` |
| A ramp makes the verdict say `overloaded` for 11 s, on idle nodes too. | | | Open. |

The ellipses still held at `6fc60963`, and not at `0f99856b`. `checker.ellipses_in_heavy_multipath` now guards them.

### From a fault's onset to its verdict

Seconds until the metrics name the site, on one node with 220 stations, after 70 s of calm or more. Both releases ran side by side on two seeds, this one at `0c2ce223`. Neither had a wrong report.

| fault | 0.6.0 | 0.7.0 |
|---|---|---|
| four steps of a cable | 2, 3, 3, 3 | 3, 3, 3, 1 |
| four beacons that creep | 39, 76, 21, 28 | 46, 79, 24, 27 |
| four stations that creep | 55, 93, and two never | 46, 44, and two never |
| two echoes of a sector | never | never |

### The customer's scripts

At `0c2ce223`, 263 of 281 pass, and **none fails that passes with 0.6.0.**

- Six fail: `rough_survey_costs_sevenfold`, `restart_after_a_death_stops_reports`, `overload_gives_late_reports`, `misplaced_station_at_a_region_border…`, `clocks_behind_utc` and `gps_time_a_second_slow`. The fourth failed in two worlds of six, and later in one, as with 0.6.0.
- At `754b096d`, 79 of them, mostly of the engine, were run again, and no other failed.
- Seven need a program of 0.2.0 or 0.4.0, and five could not run with 0.6.0 either. Of those, `explain_says_nobody_heard…` later passed at normal priority.

### Mistakes in the checker

`all_clear` failed once, wrongly: a node states no disk use as it restarts, which was taken for proof about an earlier refill. And pausing whole nodes left an overdue tick only once in nine tries, so `stalls` freezes their computing threads.

## Release 0.5.0

### After the last fixes

All are of `0206dd9`, on new seeds. The release has [one later mend](bugs/sound-half-named-as-spoofed.md), after which they were not repeated. Two runs at a time shared twelve cores, on a machine that also ran CI. Age and share leave out multiple failures.
No promise is new since the list below. Twelve runs kept every check, and `overload` broke two. None lost an acknowledged reception, repeated a report or replayed differently.

| drill, seed | load | seconds | machine's load | broken | oldest report | worst 5 s |
|---|---|---|---|---|---|---|
| `slip-and-loss`, 9401 | `modest` | 150 | 7 to 87 | Nothing. Neither feed showed a wrong place. | 239 ms | 99.6% |
| `mixed`, 9301 | `modest` | 200 | 7 to 87 | Nothing. | 311 ms | 99.4% |
| `lose-centre`, 9402 | `faulty-time-sources` | 150 | 51 to 68 | Nothing. | 585 ms | 96.4%, beside 97.9% with no fault |
| `overload`, 9302 | `faulty-time-sources` | 150 | 54 to 68 | **`no_gap`: one silence of 1,646 ms. `honest_status`: one answer of 459 did not say `serving`.** | 1,437 ms | 99.1%, and 22.9% in an overload |
| `multiple`, 9305 | `time-sources` | 180 | 49 to 55 | Nothing, but **four reports of 36,019 were 161 to 196 m off.** | 302 ms | 97.0%, beside 98.9% |
| `flicker`, 9303 | `faulty-time-sources` | 150 | 45 to 55 | Nothing, but one report of 35,097 was 209 m off. | 327 ms | 98.6% |
| `single`, 9304, alone | `peak-corridor` | 110 | 24 to 45 | Nothing. All 15,773,098 receptions were saved once. | 345 ms | 99.9% |
| `in-turn`, 9403 | `time-sources` | 150 | 14 to 36 | Nothing. | 533 ms | 96.3%, beside 97.9% |
| `amid-fits`, 9306 | `faulty-sites` | 150 | 24 to 36 | Nothing. | 358 ms | 99.7% |
| `tangle`, 9307 | `modest` | 150 | 8 to 27 | Nothing. | 233 ms | 99.8% |
| `slip`, 9404 | `modest` | 150 | 5 to 14 | Nothing. | 412 ms | 77.5%, beside 99.4% |
| `wipe-in-turn`, 9308 | `modest` | 130 | 4 to 9 | Nothing, in 18 wipes. | 252 ms | 99.6% |
| `flap`, 9405 | `time-sources` | 130 | 4 to 34 | Nothing. | 381 ms | 98.9% |

**The silence** came as the first overload began, which was threefold. That answer of status fell within it, and was true. [Promises](../docs/promises.md#reports-within-15-s) admits such a silence.
The drill pins each node to one core, which other work shared, so the overload was probably deeper than it was meant to be. I did not measure that.
As a control, the code of `6889bb1` kept every check on that seed, with a longest silence of 735 ms. But the load was then only 23 to 48, so that neither shows a regression nor rules one out.

**The four wrong reports** were of Mode S, on seven or eight stations, in ellipses of 17 to 52 m. All came within 0.3 s of the reports' return, after every station had been away for 20 s. The spoofing of GNSS had begun meanwhile.
`seldom_wrong` allows that, but [the mend for the first reports after a stop](bugs/first-reports-after-a-stop.md) leaves more open than its one case of 151 m. On that seed the code of `6889bb1` gave one such report, 197 m off; its stop ended 0.7 s later. I traced none of them.
The one in `flicker` was of Mode A/C, in an ellipse of 82 m, with no velocity yet. It came 1 s after a stop of 3 s.

In `slip` the feed was silent for up to 1.2 s. Its worst share came when the sound centre paused 1.2 s after the other's sites were all moved. In `flicker` eleven Mode S squawks were over 10 s out of date, and each had `squawk_stale`.

The simulation passed 1,200 new seeds from 7750000. A larger run, not part of this check, had [one failure](bugs/slow-backlog-after-a-stop.md). Snapshots put back, and the customer's scripts, were not run again.

**No scorer and no older test's limit was eased** from `7a9b1ce` to `0206dd9`. The scorer, the generator, the checker, the fault suite and the simulation are unchanged.

| changed test | verdict |
|---|---|
| Six `KnownBug` tests became ordinary ones. | Stricter, on the same seeds. |
| Five `KnownBug` tests are new. | Each records a wrong answer. None replaces a test that passed. |
| The new `TrackFilter.FixesInDoubt…` allows 155 m in one turn, and `SquawkHeight.*` counts a report as wrong from 200 m. | Both are looser than 150 m. The first has its `KnownBug`. |
| The recording of format 5 was made again, with new sums: 246 reports for 251. | As strict from now on. The engine's version stayed 5, so recordings by earlier builds of 0.5.0 need not replay to the same reports. |

### Before the last mends of the engine

All are of `6889bb1`. Two runs at a time shared ten cores, on a machine whose load was 20 to 70.

| drill, seed | load | seconds | broken | oldest report | worst 5 s |
|---|---|---|---|---|---|
| `flicker`, 8105 | `faulty-time-sources` | 150 | Nothing. None of 32,894 reports was dated over 10 ms off. | 240 ms | 99.8% |
| `single`, 9101 | `faulty-time-sources` | 150 | Nothing. | 292 ms | 98.0% |
| `multiple`, 9102 | `time-sources` | 150 | Nothing. | 308 ms | 97.5% |
| `lose-centre`, 9201 | `faulty-time-sources` | 150 | Nothing. | 398 ms | 95.3%, beside 98.3% with no fault |
| `single`, 9103, alone | `peak-corridor` | 110 | Nothing. All 16,360,776 receptions were saved once. | 359 ms | 99.6% |
| `overload`, 9104 | `faulty-time-sources` | 150 | Nothing, but one report of 39,153 was 403 m off. | 952 ms | 97.9%, and 82.7% in an overload |
| `amid-fits`, 9105 | `faulty-sites` | 150 | Nothing. | 252 ms | 99.9% |
| `tangle`, 9106 | `modest` | 150 | Nothing. | 230 ms | 99.8% |
| `flap`, 9202 | `time-sources` | 130 | Nothing. | 352 ms | 95.6%, beside 96.9% with no fault |

`mixed` was not run. `slip-and-loss` (9300, `modest`, 150 s) was run later on the same code, and broke nothing.

**The report that was 403 m off** (seq 18106) was of Mode S, on four stations timed by aircraft, in an ellipse of 66 m. It followed no stop of a second or more, but came amid an overload, on a track with no velocity yet. The jamming was just ending, as for the four below.
So a stop may not be needed for those. I did not trace it.

In `lose-centre`, one centre lost all its stations for 20 s and the other a machine, as the jamming began. That missed the goal for the share. At the end a whole centre was killed, and later got every reception.

No drill puts snapshots back. So I ran the product's own `Receivers.SnapshotsPutBack` at the peak, which does that to every node twice, under real agents. Each of 15,027 numbers named one report, and the feed named both breaks.

The simulation passed every new seed that was run: 1,500 from 7700000 at `e0b97ab`, 5,000 from 7710000 at `3ef0dd6`, and 5,750 from 7730000 at `6889bb1`.

### Earlier runs

| commit | drill, seed | load | broken |
|---|---|---|---|
| `6236e08` | `flicker`, 8105 | `faulty-time-sources` | **`real_reply` again: 370 of 31,876 reports.** This is the control for [the mend](bugs/late-times-after-a-stop.md). |
| `6236e08` | `lose-centre`, 9001, for 100 s | `faulty-time-sources` | Nothing. The oldest report was 405 ms old, and the worst 5 s had 97.6%. |
| `47e7ec9` | `flicker`, 8105 | `faulty-time-sources` | Nothing. None of 31,803 reports was dated over 10 ms off. |
| `47e7ec9` | `multiple`, 9002 | `faulty-time-sources` | Nothing. 246 ms and 99.0%. |

**Wrong positions just after a stop.** In the third run, four Mode S reports were 218 to 397 m off, in ellipses of 33 to 66 m. All came within 0.2 s of the end of a stop of 6.6 s, as the jamming ended.
`seldom_wrong` allows that. I suspected the mend, wrongly. With the receptions that were delivered from 63.4 to 70 s cut out of that seed, `wam solve` has three such reports at both commits. Of six other places for the stop, one gave one at both, and one gave one only with the mend. [It has since been mended in part](bugs/first-reports-after-a-stop.md).

### The customer's scripts

147 of 151 pass. 133 had passed earlier, and were not run again. The other 14 passed at `6236e08`:

- Ten have ASTERIX decoders that lack the special purpose field. They ran from a copy whose decoders skip it by its length, with nothing else changed.
- Four need a build of 0.2.0.

Three were not run, since they test what was removed: the rolling upgrade, and etcd's revocation list.

**`field/coarse_stamps` fails.** Its stamps come in steps of 417 ns, and it wants 95% delivered. The ellipses hold 97 to 98%, and no clock is said to have jumped.

| delivered | seed 1 | 2 | 3 | new seeds, 11 to 20 |
|---|---|---|---|---|
| 0.4.0 | 97.6% | 100% | 100% | 99.7%, and 97.9% at least |
| `6236e08` | **94.1%** | 99.6% | 95.9% | 98.2%, and 95.3% at least |

In seed 1 about 80 of the 102 missed intervals are of two aircraft just outside the stations, which the gate on risk withholds. Seed 3 loses Mode A/C.

### Second readings

| changed test | verdict |
|---|---|
| `Risk.TheLastingErrorIs…` subtracts a sound fix's variance | As strict for calibration's error: scaled terms move both forms alike. **Weaker** in that nothing bounded the sound fix any more, so that an allowance of five times passed. `046efed` restored that bound. |
| Three `KnownBug` tests became `LikeAircraft.*` | Stricter: the same skies, and both aircraft must now have an id. In 540 new skies no id hopped, and five had one aircraft unreported. |
| `CloseAircraft.TheSumOfTwoAltitudesDoesNotPass…` | Stricter. |
| `Lookalikes.ALoneAircraft…` allows 1.15 ids for each aircraft, for 1.05 | **Eased,** by `6e67d27`, which trades ids that hop for new ids in turns. The test was never in a release. |

| claim among the limits | verdict |
|---|---|
| The codes of a close pair | It holds, and every output but SBS now has the mark. |
| Slow stamps; unchecked heights; unread damage; a disk that nothing foretold | They hold, as before. |
| Snapshots | It holds, now that it names the case in which stations vouch. |
| An error that is taken for spoofing | Still shown by no test. It says what the verdict does, and not that it must. |
| A report as a drag of GNSS begins | **No two worlds.** `0e0aa99` mended nine such draws. |

## Before the release of 0.5.0

### What is promised besides

These came after the list of the halfway check, or were not tried there.

| promise | source | check |
|---|---|---|
| GNSS that is jammed or spoofed spoils no position, while machines or a centre fail and sites are faulty. | time-sources | `seldom_wrong` and `honest_errors`, on `faulty-time-sources` |
| A receiver's word that it has lost its lock is saved once at each centre. | station-protocol | `saved_by_both` |
| Two nodes that make a region's fit get the same. | calibration | `no_breakdown`, `replay` |
| Nothing is published, and no unit moves, on one node's word. | computing | `no_breakdown`, `replay`; the rule itself only by reading |

Still not checked: what the halfway check left out; CAT021, CAT023 and registers; the new roles; named areas of interference; the age of a clock that no beacon times.

### The runs

Two runs at a time shared six cores, on a machine whose load was 10 to 40. Each lasted 150 to 200 s. Age and silence leave out multiple failures.

| commit | drill, seed | load | broken |
|---|---|---|---|
| `24c1e58` | `single`, 8101 | `faulty-time-sources` | Nothing. The oldest report was 1,181 ms old, and the worst 5 s had 88.6%. |
| `24c1e58` | `multiple`, 8102 | `time-sources` | Nothing. 841 ms and 98.8%. |
| `24c1e58` | `amid-fits`, 8103 | `faulty-sites` | Nothing. 946 ms and 98.8%. |
| `24c1e58` | `overload`, 8104 | `faulty-time-sources` | Nothing. |
| `24c1e58` | `flicker`, 8105 | `faulty-time-sources` | **`real_reply`: 3,927 of 33,467 reports were dated over 10 ms off.** |
| `24c1e58` | `lose-centre`, 8201 | `faulty-time-sources` | Nothing. 1,213 ms and 93.4%, beside 93.9% with no fault. |
| `24c1e58` | `flap`, 8203 | `time-sources` | Nothing. 1,092 ms and 96.8%. |
| `24c1e58` | `slip-and-loss`, 7208 | `modest` | Nothing. Neither feed showed a wrong report, where one had at the halfway check. |

**Late times after a stop.** After three stops of a few seconds, reports were dated 14 to 31 ms late, mostly without `time_unchecked`, and came back at 1 ms a second.
That is 8 m for an airliner, and no report was over 150 m off. By reading `utc_tie.cc`, the first islands after a stop are dated by hand-overs, and the tie to UTC follows them at once.
When the stamps of GNSS count again, an error under 50 ms is only slewed, and the stated doubt leaves out what is still to be slewed.

**My mistake.** `saved_by_both` first failed in 8201 and 8203, with 30 lines too many at each jammed station. They were the documented frames that tell of a lost lock.
The check now works them out from the receiver's status frames, and the same records match to the line.

### Second readings

| changed test or scorer | verdict |
|---|---|
| Three deleted tests of `Ballots` | As strict. They went with the rule for a result and its own copy. A state now moves only if two nodes made it, and a checkpoint's states are part of the vote. |
| `AFivefoldOverloadThatBeginsAmidABacklog…` searches 40 seeds | As strict. The first four still run, and each further one must meet the same bounds. |
| `FitExchangeTest.ACrashInAFit…` for `NodeJobs.ACrashInTheBackground…` | Weaker, since its crash is pretended. `NodeJobs.ACrashAsideFailsOnlyItsOwnJob` now aborts on the fits' real threads. |
| The simulation advances a node 20 µs after its messages | As strict. The real node also advances once for all that it has read, and no limit changed. |
| The weights of messages at the peak | As strict. The constants are the same, and more messages count as states. |
| `wam score` | As strict or stricter. Only a joined feed's `seq` may skip. `inaccurate_reports` is horizontal only. |
| `no_breakdown` | It rightly passes over the verdict on ADS-B. It missed two nodes that differ on a fit, and now sees that. |
| `beacon_heard` | Unchanged for networks timed by beacons. For other stations the age is only the report's word. |
| Three limits on silence, from 40, 50 and 95% to 33, 35 and 90% | **Eased.** The product gives 35.6, 37.0 and 93.4%, so they cannot be restored. None was in 0.4.0, and none concerns wrong answers. |

| claim of two worlds, at `24c1e58` | verdict |
|---|---|
| `time_unchecked`, and the empty time in SBS | It holds. The receptions are equal, and every output has the flag, wider errors or no time. |
| A disk that nothing foretold | It holds. |
| Snapshots | The inputs are equal. But if the stations in reach vouch for the snapshot, `seq` is used again with no warning, even after a long stop. |
| The sum of two squawks | The inputs are equal, now also at 40 to 80 m. **Only JSON takes the safe side.** CAT020 calls the code validated, and CSV, GeoJSON and SBS have no mark. |
| One wrong report as a drag of GNSS begins | **No two worlds.** No test shows equal inputs, and the report is neither withheld nor marked. |
| An error that is taken for spoofing | Not shown by a test, and not seen in any run. It is a limit of the verdict. |

One `KnownBug` test had no line among the known issues, three were listed as having no test, and four listed faults had been mended. Nothing that is listed as a silence is a loss or a wrong answer.

## Halfway to 0.5.0

### What is newly promised

| promise | source | check |
|---|---|---|
| Replay equals the feed, though the fit runs beside the ticks and nodes fail amid it. | integrity, replay | `replay`, in the drill `amid-fits` |
| No single faulty site spoils a position, even one that fails in mid-run. | integrity, accuracy | `seldom_wrong` |
| Only a station that is declared so does without a beacon, and the report says so. | time-sources | `beacon_heard` |
| A centre that was away gets every reception, and costs the other none. | receivers | `saved_by_both`, `same_export` |
| The joined feed has no gap or late report when a centre is lost, even with a machine of the other. | centres | `no_gap`, `no_silence`, `on_time` |
| Its times rise, no reply comes twice, and names and numbers last, also through its own restart. | consumers, asterix | `no_reply_twice`, `lasting_numbers`, `lasting_ids`, `track_numbers` |
| Each line is on record, and in its centre's replay. | consumers | `on_record`, `gaps_on_record`, `in_replay` |
| A wrong description is kept to one centre. | centres, consumers | `seldom_wrong`, in `slip` and `slip-and-loss` |

Not checked: status and `network apply` with both centres; a restore, rebuild or upgrade of one; full spools; narrow links; the marks of history; the peak's load.

### The runs

They had eight shared cores of a machine whose load was 40 to 150 on 32. So they say little of ages, and every silence needed a control.

| commit | drill, seed | load | faults | broken |
|---|---|---|---|---|
| `3c7bc8f` | `single`, 7101 | `faulty-sites` | 8 | No report for 101 s, once hundreds of agents and several more clusters shared its cores. |
| `3c7bc8f` | `overload`, 7102 | `faulty-sites` | 6 | Silences of up to 16 s. Over 300 reports were dated 226 ms early. |
| `3c7bc8f` | `overload`, 7105 | the same, with sound sites | 4 | Nine silences of up to 13 s, and 381 late reports. |
| `5c9731b` | the same, as the control | | 4 | Nothing. The longest silence was 0.6 s. |
| `3c7bc8f` | `amid-fits`, 7103 | `faulty-sites` | 16 | Three of 1,089 answers of status did not say serving, when ticks took 0.9 s. |
| `b39fe31` | `single`, 7106 | `time-sources` | 10 | Nothing. Four reports were 174 to 197 m off, just after the spoofer's step. |
| `3c7bc8f` | `lose-centre`, 7201 | `modest` | 17 | A killed feed gave six track numbers to other aircraft. The crowded start of the first row halved one 5 s. |
| `3c7bc8f` | `slip`, 7202 | `modest` | 23 | Nothing. |
| `3c7bc8f` | `flap`, 7203 | `modest` | 57 | Nothing. The worst 5 s had 99.68%, and the oldest report was 1,038 ms old. |
| `3c7bc8f` | `in-turn`, 7204 | `modest` | 25 | Nothing. 99.74% and 783 ms. |
| `740c6a2` | a draft of `slip-and-loss`, 7205 | `modest` | 6 | A restarted feed showed 7,974 reports 500 m off. |
| `740c6a2` | `lose-centre`, 7206 | a corridor, formations and moving sites | 14 | One second target in a formation, within one centre's own reports. |
| `ab965ea` | `halves`, 7207, with the standby restarted about each second | `modest` | 11 | Five numbers were used again. Seven of 270 gaps were still to be fetched at the end. |
| `4eb23d4` | `slip-and-loss`, 7208 | `modest` | 5 | Both feeds showed 288 reports 500 m off, for 2 s. |
| `b201433` | `overload`, 7105 | as before | 4 | Eight silences of up to 3.4 s, and 213 late reports. |
| `74a4e00` | `overload`, 7105 | as before | 4 | Nothing. The longest silence was 0.9 s. |
| `74a4e00` | `overload`, 7102 | `faulty-sites` | 6 | Six silences of up to 21 s, and 88 late reports. |
| `72c59f2` | `overload`, 7102, run by the author of the mends | `faulty-sites` | 6 | Nothing. The longest silence was 0.7 s. [Three runs between](calibration-by-region.md#overtime) failed. |
| `5f900fd` | `slip-and-loss`, 7208 | `modest` | 5 | The standby, restarted in the second of the edit, showed 107 reports 500 m off. The steady feed showed none. |

A paused centre counts as three faults. In every run each export was exactly what had been sent, and each replay was the feed.

### What they found

| find | cause | state |
|---|---|---|
| A restarted joined feed showed a centre that the running one knew to be wrong. | The dispute was only in memory. | Mended in `4eb23d4`. |
| A slip at the preferred centre was shown, 8 s after one at the other had been undone. | Probably the other's verdict, which still told of its old description, so that it had no say. | Reduced by `5f900fd`, and still open. |
| A killed joined feed gave live tracks' numbers to other aircraft. | A number was shown before it was written. The first cure failed when one restart followed another. | Mended in `376f745` and `e152795`. |
| A twofold or threefold overload silences the feed. | Probably the fit, which is not shed, and for which a tick waits. A minute of 130 sound stations and 500 aircraft took `wam solve` 8.3 s of CPU, where 0.4.0 took 0.9. With eleven faulty sites it was 18.1 and 1.3. | Fewer fits while shedding (`b68ba6c`) mended the run with sound sites. Open with faulty ones. |
| As an overload ended, reports were dated 226 ms early, so up to 80 m off in ellipses of 15 m. | Tick time lagged, and made right wall clocks look fast. | Mended in `eb654b2`. |

### My mistakes

- **Replies that seemed to come twice.** With counters behind real agents both centres dated replies 15 to 50 ms late, so the nearest reply was often another. The checker now takes that lateness off first.
- **211 frames that seemed lost** at each of 33 stations were the receivers' keep-alives.
- **A breakdown that was none.** The verdict on a wrong survey has the word "disagree".

### Second readings

| claim or changed test | verdict |
|---|---|
| [Unchecked heights](bugs/altitude-a-little-off.md) | It holds where the timing is blind and there is no geometric height. It did not cover a height that a set confirms from the geoid, or one that Mode C fills in after a veto; both were then mended. |
| [A disk that nothing foretold](bugs/spool-disk-mounted-late.md) | It holds. The files are kept, and each later agent says so. |
| [Snapshots that nobody outlived](asking-the-stations.md) | The inputs are equal. But at `d257da6` a start that no station vouched for said nothing, and a feed that resumes is an input that differs. With both mended in `b201433`, it holds. |
| [The sum of two squawks](bugs/wrong-mode-ac-codes.md) | The inputs are equal in line and at 20 m, but the sum is stated. At 60 m they differ, so that part is no two worlds. |
| Slow stamps, as `time_unchecked` | It holds. The ellipse covers both worlds, and SBS withholds. |
| Counters behind a lasting delay; `altitude_stale` | They hold where the flag goes. CAT020 has it only in a private field, and SBS and feed protocols 1 to 3 not at all. |
| The simulation allows five round trips more for a fault between distant nodes | It was set after a seed failed. But such draws are new, and the limit is within the promise. |
| Two tests of the spool for two centres; the fixes of `FewStations` in 3-D; a leap of `seq` at one tick in the simulation | As strict, or stricter. |
| New seeds for `OddNetworksGiveSmallEllipses` | Sound. The old ones now hold 92 to 99%, and the new 73 and 83%. |
| Ellipses judged pooled | Sound. But its test ignored the exit code, and so the draws under 85%, until `4ac96e6`. |
| `AnOrdinaryDayStartsSlowly` allows 93.3% for 94% | Eased, for the sake of safety. |

### The earlier testers' scripts

At `3c7bc8f`, 142 of 149 passed. The two of the rolling upgrade went with it.

| script | whose failure |
|---|---|
| `stress/readable_keys_are_used` | The product's: the tunnel to etcd read its key with no check of the mode. It passes since `b84a8d1`. |
| `audit/clocks_behind_utc`, `field/gps_time_a_second_slow` | The product's: it withheld the reports as `time_in_doubt`, and delivered 15 and 31%. Both pass at `b201433`. |
| `deployment/agents_restarted_during_a_stop` | The product's, under load: 85 and 74% in two runs, both overloaded. 0.4.0 delivered 100% on a machine as busy. |
| `deployment/fresh_counters_date_reports_late` | The load's. It shared its cores with another 220 agents and the first run above, and passed at `4eb23d4` without them. |
| `stress/partial_uploads_fill_memory` | Marginal: 152 MB, and then 125, for a limit of 150. 0.4.0 gave 156. |
| `audit/etcd_3_6_never_serves` | It reads a list of revocations that no longer exists. No real etcd 3.6 was tried. |

Two pass weakly. `engine/accuracy_decays_over_hours` ends with only 76% inside the ellipse, and `engine/low_traffic_heights` gives a worst error of 0 m, which suggests that no height is stated.

## On the way to 0.3.0

### Five more checks, and drills

The promises were listed afresh. The run of 0.2.0 had shown an early all-clear that no check read, and nothing
covered changes of membership. So `all_clear`, `honest_verdict`, `no_gap`, `one_seq` and `recovers` were added, with
drills that follow an operator's steps. A fault that follows an all-clear now excuses nothing, however soon it comes.
Reports are digested by `seq` and not by place, so that a recording can be checked after retention has cut its start.

The drills borrow the fault suite's namespaces and its means of stalling a disk, and none of its checks. To see that
they bite, `fork` was run on 0.2.0 (seed 61020): it lost 76,369 acknowledged receptions in three rounds, and broke
`one_seq` and `all_clear` too.

### On one machine

The load is `tests/checker/modest.toml`, about 24,000 receptions a second. The 32 cores were shared, at the load
average shown. Age and silence leave out multiple failures, but for the one with a limit of 10 s. In every run the
export and both replays were whole with each folder left out.

| drill, zones | commit, seed | events | load | greatest age | longest silence | broken |
|---|---|---|---|---|---|---|
| `mixed` | `e315acf`, 61011 | 52 | 52 | 503 ms | 347 ms | **`all_clear`: 1 answer** |
| `wipe-in-turn` | `e315acf`, 61012 | 27 | 43 | 869 ms | 624 ms | |
| `fork` | `e315acf`, 61013 | 20 | 44 | 392 ms | 191 ms | |
| `retire-and-kill` | `e315acf`, 61014 | 18 | 43 | 417 ms | 237 ms | |
| `restart-in-turn` | `e315acf`, 61015 | 45 | 45 | 626 ms | 455 ms | |
| `lose-zone` | `e315acf`, 61016 | 8 | 61 | 499 ms | 319 ms | |
| `dead-then-restart` | `e315acf`, 61017 | 6 | 61 | 356 ms | 4,284 ms | |
| `old-members` | `96733c7`, 61018 | 12 | 63 | 359 ms | 215 ms | |
| `clocks-ahead` | `96733c7`, 61019 | 5 | 66 | 354 ms | 151 ms | |
| `multiple` | `11134bf`, 61021 | 8 | 51 | 360 ms | 201 ms | **`right_squawk`: 63 reports** |
| `restart-in-turn` | `11134bf`, 61022 | 66 | 52 | 529 ms | 445 ms | |
| `mixed`, abcabc | `11134bf`, 61023 | 46 | 55 | 455 ms | 342 ms | |
| `tangle` | `11134bf`, 61024 | 57 | 56 | 382 ms | 189 ms | |
| `tangle`, abcde | `11134bf`, 61025 | 64 | 56 | 355 ms | 148 ms | **`right_squawk`: 93 reports** |
| `wipe-in-turn`, abcabc | `69e5dd6`, 61026 | 18 | 73 | 568 ms | 226 ms | |
| `tangle`, abca | `69e5dd6`, 61027 | 55 | 71 | 353 ms | 137 ms | |
| `fork`, abcd | `69e5dd6`, 61028 | 25 | 73 | 363 ms | 178 ms | |
| `single` | `69e5dd6`, 61029 | 18 | 72 | 538 ms | 256 ms | |
| `mixed` | `e739e8d`, 61031 | 36 | 40 | 497 ms | 244 ms | |
| `multiple` | `fde76d6`, 61032 | 10 | 35 | 336 ms | 246 ms | |
| `mixed` | `0ef455e`, 61033 | 36 | 35 | 536 ms | 283 ms | |
| `tangle`, abcde | `0ef455e`, 61034 | 62 | 36 | 365 ms | 192 ms | |
| `wipe-in-turn` | `0ef455e`, 61035 | 24 | 43 | 513 ms | 337 ms | |
| `fork` | `0ef455e`, 61036 | 30 | 43 | 365 ms | 124 ms | |

The verdict was unfit within 3.8 s of the last report in each. After `clocks-ahead` the first report took 2.8 s.
When one of five nodes came back after 65 s (`e739e8d`, 61030), no node had over 4,223 of 15,561 ticks to audit, and the
all-clear took 6.3 s. At 60 s into its absence the others had audited all history, to make new third copies.

- **An all-clear beside a node that was catching up** (61011). It came 0.2 s after a partition of 2 s had healed.
  Since `e739e8d` the all-clear waits until every member of the running engine is live in that same answer.
  `AllClearAfterAPartition.WaitsForEveryMemberToBeLive` fails without that rule.
- **An old squawk after a stop** (61021, 61025). A Mode S aircraft that changed its squawk during a stop of 20 s was
  reported with the old one for up to 5 s. A squawk lasts 60 s, and the alert that would reveal a missed change only 18 s.
  `7b5fab7` doubts a squawk after such a gap, and 61032 had 2 wrong ones.
- **My mistake: a stale size.** `all_clear` first compared `disk_used_bytes` in the same answer, and accused 12 answers
  in 61011 and 61012. That figure is up to 3 s old: it stood still while `ticks_to_audit` fell to 0. A low figure now counts
  only up to its first appearance, which is weaker, so on three nodes the injector also measures the folder itself.

### On separate machines

Commit `0ef455e`, 480 s each, on virtual machines with a tunnelled network. A seed drew the faults' order and nodes. A disk was
lost only on the all-clear; without one, the node was killed instead. All servers lost power about 35 s after the last
acknowledgement, before their folders were read.

| | `peak-corridor`, seed 62011 | `continent`, seed 62012 |
|---|---|---|
| servers | 3 of 2 cores | 6 of 4 cores, with a retention of 4 minutes |
| stations' connections | their own | shared, from three players |
| faults | 3 power losses, 3 kills, 2 pauses, 3 partitions, an old disk, an empty one, a replaced node, a slow disk, 5% loss, etcd killed | 2 power losses, 3 kills, a pause, 2 partitions, an empty disk, a slow one, 2 voters retired, 2 nodes added, an overload |
| broken | none of 31 | **`on_time`, `no_gap` and `honest_status`, all in the overload** |
| acknowledged; exported with each folder left out | 69,230,166; all | 726,265,074; the 450,462,043 not expired |
| reports; replayed likewise | 710,485; all | 5,665,546; the 3,455,643 not expired |
| worst 5 s, outside the overload | 99.857% | 99.933% |
| greatest age, likewise | 1,094 ms | 650 ms |
| second targets; reports over 1 km off | 0; 0 | 0; 1 |
| horizontal/3-D p95 | 7/22 m | 7/21 m |

- **A deep overload silences the feed.** For 20 s every node had one of its four cores, shared with a busy loop at nice 5.
  There were silences of 2.7 s and 11.4 s, and 13,767 reports were over 1.5 s old, up to 2.9 s. The verdict was unfit,
  and status rightly said that it was not serving. Reports were back within 1 s of the cores. The cause was not looked for.
- **Three Mode A/C reports at peak were 1.03 to 1.09 s old,** against the goal of 750 ms. Each had four stations and
  reached the consumer within 7 ms of its tick, so no fault caused it.
- **Retiring a voter at continent scale** took 61 s, and 168 s with the overload and three more faults. The all-clear was absent when
  an old disk and a replacement were due, so that run tried neither.

### Again, at `2899538`

Commit `2899538`, with the machines, loads, kinds of fault and overload above, and new seeds. The seed of the faults, 64745, was
picked beforehand so that the continent's old disk and replacement fell outside a retirement. The longer ticks
of `e6c957f` were taken out afterwards, and the run was not repeated.

| | `peak-corridor`, seed 63011 | `continent`, seed 63012 |
|---|---|---|
| faults | 3 power losses, 2 kills, 2 pauses, 3 partitions, 2 old disks, an empty one, a replaced node, a slow disk, 5% loss, etcd killed | 2 power losses, 2 kills, a pause, 2 partitions, an old disk, a replaced node, a slow disk, 2 nodes retired and 2 added, an overload |
| broken | none of 31 | **`one_target`; and `on_time`, `no_gap` and `honest_status` in the overload** |
| acknowledged; exported with each folder left out | 69,910,185; all | 717,509,687; all that had not expired |
| reports; replayed likewise | 720,902; all | 5,633,605; all that had not expired |
| worst 5 s, outside the overload | 99.877% | 99.087% |
| greatest age, likewise | 682 ms | 1,073 ms |
| second targets; reports over 1 km off | 0; 0 | **3**; 0 |
| horizontal/3-D p95 | 6/18 m | 6/21 m |

- **The deep overload still silences the feed,** for 1.9 s and then 17.1 s of its 20 s. 1,274 reports were over 1.5 s old, up to 3.5 s.
  So the longer ticks of `e6c957f` did not mend it. One run on each side cannot show whether they made the silence longer. The verdict
  was unfit within 2 s, and reports were back within 1 s of the cores.
- **Three second targets** on the continent (seq 1422368, 4803618 and 4843052), none in the overload. They were not traced.
- **Two faults there missed a goal,** both during a retirement. A voter's kill gave 99.087% and 1,073 ms, and that node's loss of power
  783 ms. With no fault, the greatest age was 774 ms.
- **The continent repairs slowly under load.** The first retirement took 75 s. The second began 23 s after that node's replacement, and
  met three faults and the overload. It took 255 s, and ended 137 s after the last fault, 17 s after the load had stopped. There was no
  all-clear for 280 s, and the cluster shed work on and off. That is over the 180 s that `recovers` allows a wait on one machine;
  on separate machines nothing applies that limit. The cause was not looked for.
- **Not tried on the continent:** retiring a voter, since the seed drew other nodes, and an empty disk, which fell within a retirement
  and became a kill.

On one machine, at a load average of 25 to 42, `fork` (seed 63021, 30 events), `retire-and-kill` (63022, 18) and `multiple` (63023, 10)
kept all 31 checks. Outside multiple failures the greatest age was 375 ms, and the longest silence 247 ms.

**A planted bug that changed.** `publish_a_lane_without_comparing` used to skip the wait for a second copy, and now skips the comparison.
With `wrong-copy` from seed 70001, the new one was caught by 23 of 40 seeds. The old one was caught by 1 of 100 on three nodes, and by none
of 40 on five or on twelve. So the simulation hardly guards that wait. Two unit tests of `Ballots` fail without it.

### The scorer's new matching

`wam score` now moves one of two targets on an aircraft to an unreported neighbour, which could hide second targets.
On `corridor-all` (seeds 61101 and 61102), 300 reports were copied under new targets, 15 or 60 m off, with and without
a fifth of the real targets removed. It counted the same as 0.2.0's scorer in every case. Both call about a quarter of those
copies changes of id and not second targets.

### After leases, and traffic that is put off

An overload now promises other things: what is put off is saved afterwards, and the cluster admits it. `all_acknowledged` and
`saved_once` already ask the first. `honest_overload` is new, and so are two drills: `overload`, and `flicker`, whose faults are as short as
a lease's time-outs. The load is `modest.toml`, on 32 shared cores. In every run the export and both replays were whole with each folder left out.

| drill, zones | commit, seed | events | load | greatest age | longest silence | broken |
|---|---|---|---|---|---|---|
| `mixed` | `3901334`, 71001 | 17 | 66 | 784 ms | 356 ms | |
| `multiple` | `3901334`, 71002 | 8 | 66 | 791 ms | 455 ms | |
| `tangle` | `3901334`, 71003 | 45 | 66 | 548 ms | 165 ms | |
| `fork` | `3901334`, 71004 | 20 | 75 | 678 ms | 188 ms | |
| `wipe-in-turn` | `3901334`, 71005 | 18 | 68 | 576 ms | 328 ms | |
| `restart-in-turn` | `3901334`, 71006 | 54 | 70 | 901 ms | 400 ms | |
| `tangle` | `d2eabaf`, 71007 | 48 | 80 | 633 ms | 190 ms | |
| `mixed` | `d2eabaf`, 71008 | 39 | 74 | 895 ms | 344 ms | |
| `single` | `d2eabaf`, 71009 | 20 | 46 | 462 ms | 161 ms | |
| `tangle`, abcde | `d2eabaf`, 71010 | 56 | 46 | 322 ms | 115 ms | |
| `overload` | `d2eabaf`, 71013 | 8 | 75 | 1,841 ms | 1,314 ms | **`right_squawk`, `on_time`, `honest_status`** |
| `flicker` | `d2eabaf`, 71014 | 311 | 46 | 522 ms | 128 ms | |
| `single`, with 0.2.0's player and feed | `d2eabaf`, 71015 | 14 | 46 | 348 ms | 169 ms | |
| `dead-then-restart` | `cfd3216`, 71011 | 6 | 47 | 373 ms | 3,251 ms | |
| `lose-zone` | `cfd3216`, 71012 | 8 | 49 | 361 ms | 134 ms | |
| `overload`, with 0.2.0's player and feed | `cfd3216`, 71016 | 6 | 50 | 2,082 ms | 2,944 ms | **`on_time`, `no_gap`, `honest_status`** |
| `overload` | `78a7cdc`, 71013 | 10 | 38 | 1,470 ms | 810 ms | |
| `flicker`, abcde | `78a7cdc`, 71017 | 223 | 37 | 243 ms | under 100 ms | |
| `multiple` | `78a7cdc`, 71018 | 10 | 26 | 262 ms | 135 ms | |
| `fork` | `2d441c4`, 71024 | 30 | 27 | 264 ms | under 100 ms | |
| `retire-and-kill` | `2d441c4`, 71027 | 18 | 26 | 490 ms | 400 ms | |
| `old-members` | `2d441c4`, 71025 | 12 | 28 | 315 ms | 138 ms | |
| `clocks-ahead` | `2d441c4`, 71026 | 4 | 17 | 282 ms | 185 ms | |
| `wipe-in-turn`, abcabc | `2d441c4`, 71028 | 27 | 28 | 307 ms | 141 ms | |

Leases came between `3901334` and `d2eabaf`. Nearly all of `flicker`'s faults count as multiple, so it tests safety and not time.

- **An old squawk under overload** (71013). Twenty Mode S aircraft kept a squawk for 10 to 30 s after its change, in 51 reports. So few
  replies were taken in that none showed the change, yet enough that no gap raised a doubt. `430738e` lets a squawk lapse sooner while
  traffic is put off, and the same seed then had none.
- **Late reports and a silence under overload** (71013, 71016). 78 and 222 reports were late, and not only at the onset. Each node is
  pinned to a core that other work also uses, so the overload was probably deeper than the drill's three times. The run that kept its
  time had half the load average, and so does not show that this is mended.
- **A stuck engine stopped storage.** A job that never returned counted as a busy processor, so 96% was put off without end. The simulation
  showed it, once a test asked again that receptions be saved while the engine lags. `981cc41` mended it.
- **The fault suite** (`cfd3216`, seed 71020, `small`) passed 34 cases. `wrong-tile` failed: its second victim never disagreed, and no moved report
  was published. That node probably had no copy of a tile with aircraft. At peak the case passed (71023).
- **0.2.0's programs.** Twenty of its agents and its ASTERIX feed worked through a kill (71022), and so did its player and feed through an upgrade with a stop (71021).

**Tests of overload that had been loosened.** One counted silence in ticks and not in reports. Counted in reports, on eight seeds each:

| load over capacity | longest silence | oldest report | reports kept |
|---|---|---|---|
| 2 | 1.1 s | 1.0 s | 78% or more |
| 3 | 1.3 s | 1.1 s | 62% |
| 4 | **1.6 s** | 1.4 s | 50% |
| 5 | **2.2 s** | **2.0 s** | 44% |

That was at `3901334`. The test counts reports again, and five times has a test of its own, named for the miss. The shedder's model
uses 0.690 of the engine at three times, where 0.7 was once asked; the bar is now four fifths of what is possible.

**Planted second targets.** Copies of real reports went under new targets: alone and five running, 10 to 300 m off, with and without codes, on Mode S
aircraft, and under an id that later takes the aircraft over. `wam score` before and after `6020386` counted the same of about 1,600. They differed in one
real report, where the old one was wrong: that lay 1 m from an aircraft with no target, and was blamed on one 93 m away. The second generator's scorer found
every plant before and after `b0f4cdd`, and all three found every report of no aircraft.

But both versions of `wam score` **missed 18 of 87 plants in `corridor-all`**. They looked only between reports at most 2.2 intervals
apart, and an aircraft that replies as a beam passes has longer gaps. This checker had the same rule. Both now allow 11 s (`cfd3216`). With 10 s
the scorer found all 87, and still none in 877,000 real reports. Earlier rates of second targets were counted by the looser rule.

### On separate machines, at `aa5e1a0`

The machines, loads and overload are those of the two runs above, for 480 s, once each. The seed of the faults, 72002, was picked beforehand
so that the overload fell within a voter's retirement. All servers lost power about 47 s after the last acknowledgement, before their folders were read.

| | `peak-corridor`, seed 72011 | `continent`, seed 72012 |
|---|---|---|
| faults | 3 power losses, 3 kills, 2 pauses, 3 partitions, 2 old disks, an empty one, a slow disk, 5% loss, etcd killed | 2 power losses, 3 kills, a pause, 2 partitions, an old disk, a slow one, 2 nodes retired and 2 added, an overload |
| broken | none of 32 | **`on_time` and `honest_status`;** and `saved_once`, by a fault of the check |
| acknowledged; exported with each folder left out | 70,121,428; all | 724,259,356; 593,397,412, with all that had not expired |
| reports; replayed likewise | 709,630; all | 5,783,189; all that had not expired |
| worst 5 s, outside the overload | 99.874% | 97.299% |
| greatest age, likewise | 549 ms | 1,309 ms |
| longest silence | 166 ms | 517 ms |
| second targets; reports over 1 km off | 0; 0 | 0; 0 |
| horizontal/3-D p95 | 7/22 m | 7/21 m |

- **The overload no longer silences the feed.** Its worst 5 s delivered 66%. **Two reports were late,** at up to 1,509 ms, 1.7 s after it began.
- **A voter's kill was visible,** 20 s after the overload and during another voter's retirement: 97.299% and 1,309 ms. Status once said
  that it was not serving. A partition in the same retirement gave 878 ms. Every other fault met the goals for share and age.
- **One answer of `wam status` took 3.04 s,** against the 3 s promised, beside a node that had just been paused.
- **Retirement under load is still slow.** The voter's took 99 s, with the overload and two faults. The other took 199 s, with four faults in its
  first 92 s, and ended under load. That is over the 180 s that `recovers` allows on one machine. The cause was not looked for.
- **`saved_once` gave a false alarm.** Retention had cut the recording at second 100, and only seconds from 281 on had to remain. Part of seconds 68
  to 88 was still there, since it had been put off and saved later. The check allowed a ragged start of only 10 s. In all six exports every
  second from 101 on equals what was acknowledged. So this run shows that what was put off was acknowledged, but not that all of it was on disk;
  the drill `overload` shows that.
- **Not tried:** a replaced node on either cluster, and an empty disk on the continent. There was no all-clear when they were due, so they became kills.

On one machine, at a load average of 32 to 37, `mixed` (seed 71031), `overload` (71032) and `flicker` (71033) kept all 32 checks at this commit. The
greatest age was 1,313 ms in `overload`, and 359 ms in the others.

## Release 0.2.0

**Commit `2638d0d` kept all 26 checks and met every goal** in one run of 1,320 s on a new seed, 20202, through 46
single faults that spanned 1,235 s. There were three servers and one machine for the load and consumers, of 4
virtual cores each. The seed drew the order, nodes and gaps. All three servers lost power about 9 s after the last
acknowledgement, before their folders were read.

| check | result |
|---|---|
| `all_acknowledged`, `saved_once` | kept: the same 188,851,690 receptions, with each folder left out |
| `replay`, `same_feed` | kept: the same 1,973,460 reports, computed and as stored, with each folder left out |
| `starts_at_present` | kept: 188 visits |
| `well_formed`, `sequence`, `rising_time`, `tick_times`, `track_numbers` | kept: no report breaks one |
| `one_target`, `four_stations`, `beacon_heard`, `no_beacons` | kept: no report breaks one |
| `no_guesses`, `real_reply`, which allow 0.1% | kept: 0 and 1 reports |
| `fresh_calibration` | kept: the oldest was 1,997 ms |
| `accuracy`, horizontal/3-D p95 | kept: 6/22 m overall, and 7/33 m for Mode A/C, the worst class |
| `cadence` | kept: 1.010 reports an interval, and 1.000 to 1.040 by class |
| `right_squawk`, `right_altitude`, which allow 0.1% | kept: 83 and 9 wrong |
| `honest_errors` | kept: 96.0% of positions and 99.8% of heights within the bound |
| `on_time` | kept: the greatest age was 617 ms |
| `no_silence` | kept: 99.980% delivered; in the worst 5 s, 99.799% overall and 97.468% for Mode A/C |
| `honest_status` | kept: the slowest of 3,258 answers took 1.54 s |
| `no_breakdown` | kept: none in 415 lines of log |

Each row is the worst of its kind.

| fault | times | for | worst 5 s | greatest age | live |
|---|---|---|---|---|---|
| none | | | 99.799% | 396 ms | |
| crash | 4 | 6 s | 99.917% | 406 ms | 0.9 s |
| power loss | 5 | 3 or 6 s | 99.959% | 407 ms | 1.2 s |
| crash, and its data folder wiped | 2 | 4 s | 99.958% | 420 ms | 1.0 s |
| machine destroyed, and replaced by an empty one | 1 | 47 s | 99.908% | 378 ms | 0.6 s |
| etcd alone killed | 2 | | 99.947% | 383 ms | 1.0 s |
| pause | 4 | 2 or 20 s | 99.947% | 413 ms | 0.6 s |
| cut off from all | 4 | 15 s | 99.867% | 444 ms | 1.7 s |
| cut off from its peers only | 2 | 12 s | 99.934% | 491 ms | 1.4 s |
| two nodes that cannot see each other | 2 | 12 s | 99.931% | 403 ms | 0.8 s |
| nothing that it sends arrives | 2 | 12 s | 99.918% | 384 ms | 1.4 s |
| nothing reaches it | 2 | 12 s | 99.893% | 550 ms | 1.3 s |
| 30 ms of delay | 2 | 12 s | 99.889% | 617 ms | 0.7 s |
| 5% loss | 2 | 15 s | 99.929% | 421 ms | 0.9 s |
| reordered and repeated packets | 2 | 10 s | 99.958% | 382 ms | 0.9 s |
| a link of 5 Mbit/s | 2 | 12 s | 99.931% | 571 ms | 1.9 s |
| 20 disk operations a second | 2 | 20 s | 99.960% | 464 ms | 0.8 s |
| full disk | 2 | 15 s | 99.945% | 380 ms | 0.9 s |
| clock stepped by 2 s or an hour, either way | 4 | 12 s | 99.917% | 377 ms | 0.9 s |

### No early all-clear during a refill

The run before, below, had one. Here the answers of `wam status` were searched for it after each empty disk. None said
`would survive one more failure` between the node's start and the end of its repair. The same search finds the 14 early
answers of the run before.

| empty disk | at | first all-clear, after the start | faults in that time |
|---|---|---|---|
| n3, wiped | 85 s | 12 s | 0 |
| n3, replaced | 591 s | 90 s | 2 |
| n1, wiped | 935 s | 149 s | 5 |

### What the verdict hides

- **An all-clear beside a node that is down.** At the start of 22 faults, one answer said that one more failure would be
  survived, though it showed that node as down and was not `healthy`. Each was asked within about 0.2 s of the fault's
  start. No check judges that field.
- **An all-clear during a short repair.** After six other faults, 44 answers in all said so while the node was repairing,
  for up to 4 s. Its disk had not been lost. The run does not show whether a failure then would have lost anything.
- **The goal of 750 ms** was missed in the run before, by a slow link during another node's refill. This seed did not draw that pair.
- **Single reports.** Seq 982363, of a Mode S aircraft, is 293 ms from any of its replies, and 10 m off. Two Mode A/C
  reports are over 150 m off, by 160 and 246 m.
- **Single aircraft.** `wam score` also finds every promise kept. It shows a Mode A/C aircraft that went 44 s between
  reports, due or not, one that waited 13 s for its first, and two changes of id.
- **Second targets.** None appeared here. They are rare, so two runs do not show that they are gone.

### Promises that this run does not cover

The promises were listed afresh from the requirements and `docs/`. Each of the four in the requirements has a check.

| area | not covered |
|---|---|
| requirements | That the stations named are those used. Balance of load under a corridor, and reports through a backlogged link, are judged only by the feed as a whole. |
| status | That `would survive one more failure` is true, beyond the search above. |
| faults | Several at once, apart from the last loss of power. Old, torn or damaged disks, failed syncs, a flapping link, a stage that crashes or computes wrongly, a consumer that stops reading, a clock that is wrong at the start, and overload. |
| operation | Other sizes than three nodes, replay on another number of threads or from a later checkpoint, upgrades, changes of membership, `go-on-without`, retention, the scrub, archives and time ranges. |
| reports | Callsigns, velocities, shared addresses, ADS-B verdicts, formats other than JSON, and areas. |
| the rest | TLS roles and revocation, the limits on peers and memory, real receivers, the console, metrics and `wam explain`. |

## The run before, at `bb6cc12`

**Commit `bb6cc12` kept all 26 checks** in one run of 1,320 s on a new seed, 20201, through 46 single faults
that spanned 1,244 s. One fault missed a goal, and `wam status` once gave an early all-clear that no check
judges. There were three servers and one machine for the load and consumers, of 4 virtual cores each. The seed
drew the order, nodes and gaps. All three servers lost power about 10 s after the last acknowledgement, before
their folders were read.

| check | result |
|---|---|
| `all_acknowledged`, `saved_once` | kept: the same 185,520,161 receptions, with each folder left out |
| `replay`, `same_feed` | kept: the same 1,973,113 reports, computed and as stored, with each folder left out |
| `starts_at_present` | kept: 188 visits |
| `well_formed`, `sequence`, `rising_time`, `tick_times`, `track_numbers` | kept: no report breaks one |
| `one_target`, `four_stations`, `beacon_heard`, `no_beacons` | kept: no report breaks one |
| `no_guesses`, `real_reply`, which allow 0.1% | kept: no report breaks one |
| `fresh_calibration` | kept: the oldest was 1,997 ms |
| `accuracy`, horizontal/3-D p95 | kept: 6/19 m overall, and 7/30 m for Mode A/C, the worst class |
| `cadence` | kept: 1.011 reports an interval, and 1.000 to 1.044 by class |
| `right_squawk`, `right_altitude`, which allow 0.1% | kept: 94 and 7 wrong |
| `honest_errors` | kept: 96.2% of positions and 99.9% of heights within the bound |
| `on_time` | kept: the greatest age was 759 ms |
| `no_silence` | kept: 99.982% delivered; in the worst 5 s, 99.701% overall and 94.828% for Mode A/C |
| `honest_status` | kept: the slowest of 3,242 answers took 1.54 s |
| `no_breakdown` | kept: none in 390 lines of log |

Each row is the worst of its kind. Every fault met the goals for share and rejoining.

| fault | times | for | worst 5 s | greatest age | live |
|---|---|---|---|---|---|
| none | | | 99.701% | 441 ms | |
| crash | 4 | 6 s | 99.901% | 420 ms | 1.1 s |
| power loss | 5 | 3 or 6 s | 99.891% | 499 ms | 1.5 s |
| crash, and its data folder wiped | 2 | 4 s | 99.972% | 399 ms | 0.8 s |
| machine destroyed, and replaced by an empty one | 1 | 47 s | 99.973% | 430 ms | 0.6 s |
| etcd alone killed | 2 | | 99.986% | 376 ms | 0.7 s |
| pause | 4 | 2 or 20 s | 99.958% | 415 ms | 0.9 s |
| cut off from all | 4 | 15 s | 99.918% | 392 ms | 1.1 s |
| cut off from its peers only | 2 | 12 s | 99.944% | 615 ms | 1.5 s |
| two nodes that cannot see each other | 2 | 12 s | 99.946% | 405 ms | 0.9 s |
| nothing that it sends arrives | 2 | 12 s | 99.866% | 382 ms | 1.2 s |
| nothing reaches it | 2 | 12 s | 99.946% | 382 ms | 1.5 s |
| 30 ms of delay | 2 | 12 s | 99.946% | 566 ms | 0.7 s |
| 5% loss | 2 | 15 s | 99.959% | 498 ms | 0.7 s |
| reordered and repeated packets | 2 | 10 s | 99.973% | 392 ms | 0.9 s |
| a link of 5 Mbit/s | 2 | 12 s | 99.959% | **759 ms** | 1.0 s |
| 20 disk operations a second | 2 | 20 s | 99.945% | 536 ms | 0.6 s |
| full disk | 2 | 15 s | 99.866% | 485 ms | 0.9 s |
| clock stepped by 2 s or an hour, either way | 4 | 12 s | 99.945% | 408 ms | 0.9 s |

### What the verdict hides

- **The goal of 750 ms was missed once.** At 1,106 s, n1's link was held to 5 Mbit/s while n3 was still refilling
  its disk. The longest from a tick to the consumer was then 571 ms. The other such fault gave 396 ms.
- **An early all-clear.** From 3.1 to 7.6 s after the replaced machine started, 14 answers of `wam status` said that
  one more failure would be survived. That node was repairing, and held 43 to 79 MB of 750. Status then took it
  back until 87 s, when the refill ended; two faults fell in that time. The operations guide makes that line the
  signal to stop the next machine. The run does not show whether a failure in those seconds would have lost anything.
  The two wiped folders had no such answer, and `honest_status` does not read that field.
- **Refilling a wiped folder** took 50 s at 276 s, and 158 s at 997 s, with two and five more faults in that time.
- **Single aircraft.** `wam score` also finds every promise kept. It shows a Mode A/C aircraft that went 51 s between
  reports, due or not, one that waited 15 s for its first, and three changes of id.
- **Second targets.** None appeared here. They are rare, so one run does not show that they are gone.

## On the way to 0.2.0

### Six more checks

The promises were listed afresh. `tick_times`, `right_squawk`, `right_altitude`, `honest_errors` and
`honest_status` had no check. `cadence` and `no_silence` were judged over all aircraft only, so the loss of
every Mode A/C report would have passed; they now hold in each class. No limit was eased.

`no_breakdown` came from the first run below. The publisher crashed with a segmentation fault on two nodes in one
tick, Mode A/C fell to 88% for 5 s, and all 20 checks were kept, because the cluster rides such a crash out.
`44e32f0` fixes a crash in that stage. That it is the same one is not proved: `wam solve` did not reproduce it.

| | 3 local nodes | 3 local nodes | 3 local nodes | separate machines |
|---|---|---|---|---|
| commit, seed, length | `980d23e`, 8101, 300 s | `9534d63`, 8102, 330 s | `a65278b`, 8101, 300 s | `a65278b`, 8103, 1,300 s |
| single and multiple faults | 12, 0 | 10, 2 | 12, 0 | 43, 0 |
| broken | **`no_breakdown`** | none | none | **`one_target`: 1 report** |
| receptions, with each folder left out | 44,855,964 | 48,953,700 | 44,855,964 | 191,479,782 |
| reports, likewise | 436,977 | 448,876 | 437,434 | 1,974,362 |
| greatest age | 644 ms | 736 ms | 632 ms | 695 ms |
| worst 5 s | 98.721% | 99.312% | 99.407% | 99.657% |
| wrong squawks; wrong altitudes | 14; 9 | 126; 5 | 16; 11 | 104; 110 |
| over 10 ms from any reply | 2 | 4 | 4 | 12 |

Age and share leave out multiple failures. The first run has no record for `honest_status`. A last
local run (`b775bd0`, 8105, 300 s, 10 single and 3 multiple faults) kept all 26, with a greatest age of 627 ms.

The separate machines were three servers and one for the load, of 4 virtual cores each. To the faults of 0.1.0,
below, the run added clock steps of 2 s and an hour either way, a full disk, a link of 5 Mbit/s, reordered and
repeated packets, the death of etcd alone, and a lost machine. Every fault met the three goals, and
every node was live within 2.1 s. All three servers lost power 8 s after the last acknowledgement.

### What these runs found

- **A second target** (8103, seq 217725, which `wam score` finds too). A Mode A/C track stayed at 1,200 ft while its
  aircraft climbed, then lost both codes. Its last report came 4 ms after the first of a new, right track. No fault was in
  force. `b775bd0` gives no second target on the same recording.
- **Code and altitude swapped** (8102). An aircraft level at 4,000 ft with squawk 0330 was published for over 140 s
  with squawk 4720 and 900 m too low, against a stated bound of 57 m. That is within every tolerance.
- **A report after the last reply** (8102, seq 111148). It is 1.1 s later than the last reply of its Mode S aircraft.
- **A report of no aircraft** (8103, seq 1210396), in Mode A/C.
- **Refilling a disk** took 150 s when it was emptied at 1,015 s, with five more faults in that time, and 5 s
  for the machine that was lost at 510 s.
- **The greatest age with no fault** is 609 to 642 ms, against 372 ms in the check of 0.1.0.

## Release 0.1.0

**Commit `e864c61` kept all 20 promises** in one run of 1,200 s on a new seed, 21853, through 28 single
faults. It ran on separate machines: three servers of 4 cores and one of 8 for the load and consumers,
all virtual, on a tunnelled network. The seed drew the order, nodes and gaps of two rounds of 14 faults,
with the empty disk in the first half of each. The longest calm between faults was 80 s. All three
servers lost power 31 s after the last acknowledgement, before their folders were read.

| check | result |
|---|---|
| `all_acknowledged`, `saved_once` | kept: the same 176,368,551 receptions, with each folder left out |
| `replay`, `same_feed` | kept: the same 1,802,812 reports, computed and as stored, with each folder left out |
| `starts_at_present` | kept: 171 visits |
| `well_formed`, `sequence`, `rising_time`, `track_numbers` | kept: no report breaks one |
| `one_target`, `four_stations`, `beacon_heard`, `no_beacons` | kept: no report breaks one |
| `fresh_calibration` | kept: the oldest was 1,997 ms |
| `accuracy`, horizontal/3-D p95 | kept: 6/21 m overall, and 8/34 m for Mode A/C, the worst class |
| `no_guesses` | kept: none over 1 km off; 8 were over 150 m, and the worst 980 m |
| `real_reply`, which allows 0.1% | kept: 33, or 0.002% |
| `cadence` | kept: 1.011 reports an interval |
| `on_time` | kept: the greatest age was 442 ms |
| `no_silence` | kept: 99.941% delivered, and 99.708% in the worst 5 s |

Every fault met the goals for share, age and rejoining. Each row is the worst of its kind. *Live* runs
from the start command, or the fault's end, until `wam status` showed the node live and voting; it was
asked about three times a second.

| fault | times | for | worst 5 s | greatest age | live |
|---|---|---|---|---|---|
| none | | | 99.708% | 372 ms | |
| crash | 2 | 6 s | 99.878% | 350 ms | 1.0 s |
| power loss | 4 | 3 or 6 s | 99.849% | 427 ms | 1.3 s |
| crash, and its data folder wiped | 2 | 5 s | 99.851% | 386 ms | 1.1 s |
| pause | 4 | 2 or 20 s | 99.891% | 382 ms | 1.3 s |
| cut off from all | 2 | 15 s | 99.841% | 406 ms | 1.6 s |
| cut off from its peers only | 2 | 12 s | 99.854% | 412 ms | 1.6 s |
| two nodes that cannot see each other | 2 | 12 s | 99.868% | 433 ms | 0.2 s |
| nothing that it sends arrives | 2 | 12 s | 99.917% | 362 ms | 1.4 s |
| nothing reaches it | 2 | 12 s | 99.812% | 395 ms | 1.7 s |
| 20 disk operations a second | 2 | 20 s | 99.799% | 365 ms | 0.2 s |
| 5% loss | 2 | 20 s | 99.876% | 382 ms | 0.2 s |
| 30 ms of delay | 2 | 12 s | 99.797% | 442 ms | 0.2 s |

### What the verdict hides

- **The 33 reports of `real_reply`** are 12 to 224 ms from any reply of their aircraft, though all within
  20 m of it. Two are Mode S and the rest Mode A/C. They are spread over the run. The cause was not found.
- **Refilling a disk.** After the folder was wiped at 644 s, `wam status` took 84 s to say that one more
  failure would be survived; two partitions fell in that time. After the wipe at 160 s it took 4.5 s.
- **`wam status` flickers.** Seven times, about 2 s into a fault, one answer showed a node that the fault
  had not hit as not live or not voting. Reports went on. Later traced: at 1.8 s the sound nodes take over the
  lanes of the failed one, and counted as catching up until those ran. They now stay live.
- **Single aircraft.** `wam score` also finds every promise kept on this record. It shows that Mode A/C had
  96.4% in its worst 5 s, that one such aircraft went 279 s between reports, due or not, and that one
  waited 77 s for its first. The checker's shares are over all aircraft, and cannot see that.

### The promises, listed afresh

A fresh list from the requirements and `docs/` had two that the checker could test and did not. Both were
added before the record was read: `track_numbers`, and that `wam replay --published` equals the feed.

Squawks, altitudes, ellipses and the cadence of each class rest on `wam score` alone. Here it gave 0.0035%
wrong squawks, 0.0005% wrong altitudes, 95.8% within the ellipse, and 0.999 to 1.022 reports an interval.

This run says nothing of multiple failures, so the wrong time after an outage, below, was not tried again.
Nor does it cover full, old or damaged disks, wrong clocks, overload, upgrades, changes of membership,
retention, formats other than JSON, or that the stations named are those used.

## Earlier runs

| | separate machines | 3 local nodes | 5 local nodes |
|---|---|---|---|
| commit, seed, length | `eb982ec`, 103, 600 s | `35b879c`, 101, 300 s | `b9714df`, 102, 300 s |
| single and multiple faults | 14, 0 | 11, 3 | 9, 2 |
| `all_acknowledged`, `saved_once` | kept: 90,662,614 | kept: 44,424,450 | kept: 43,983,606 |
| `replay`, `same_feed` | kept: 885,689 | kept: 406,368 | kept: 403,284 |
| `starts_at_present` | kept: 85 visits | kept: 39 | kept: 41 |
| `well_formed`, `sequence`, `rising_time` | kept | kept | kept |
| `four_stations`, `fresh_calibration`, `no_beacons` | kept | kept | kept |
| `beacon_heard` | kept | **broken: 2 reports** | kept |
| `one_target` | **broken: 1 report** | kept | **broken: 1 report** |
| `accuracy`, worst class's horizontal/3-D p95 | kept: 9/34 m | kept: 14/38 m | kept: 9/33 m |
| `no_guesses` | kept: 0 | kept: 0 | kept: 0 |
| `real_reply`, which allows 0.1% | kept: 7 | kept: 10 | kept: 0 |
| `cadence` | kept: 1.012 | kept: 0.911 | kept: 0.949 |
| `on_time`, greatest age | kept: 618 ms | kept: 865 ms | kept: 589 ms |
| `no_silence`, worst 5 s | kept: 99.657% | kept: 99.592% | kept: 99.929% |

The last two rows leave out multiple failures. After all five nodes were killed for 13 s, the running
consumer got 358 reports over 1.5 s old, up to 16.4 s. The promises allow that; `wam score` does not.

The local runs shared a 32-core machine whose load was 35 to 67. Their faults were kills, a second kill
during a rejoin, pauses, empty and old disks, and etcd alone. In the 3-node run five single faults
missed the 750 ms goal, against 744 ms with no fault, though no report took over 267 ms from its tick
to the consumer. Two missed the goal for the share, at 98.9% and 99.3%, each 11 to 13 s after a multiple failure.
In the 5-node run every single fault met every goal. Every node was live within 4.4 s of its return.

### On separate machines

Three servers of 4 cores and one of 8 for the load and consumers, all virtual, on a tunnelled network.
Each kind of fault was listed, and the seed chose their order and nodes. At the end all three lost
power, before their folders were read; that was three minutes after the load, so it tests little.

| fault | for | worst 5 s | greatest age |
|---|---|---|---|
| none | | 99.657% | 594 ms |
| pause | 2 s | 99.901% | 594 ms |
| nothing that it sends arrives | 12 s | 99.914% | 608 ms |
| cut off from its peers only | 12 s | 99.845% | 591 ms |
| 30 ms of delay | 12 s | 99.859% | 618 ms |
| crash | 6 s | 99.875% | 580 ms |
| power loss | 6 s | 99.904% | 595 ms |
| 20 disk operations a second | 20 s | 99.890% | 598 ms |
| nothing reaches it | 12 s | 99.890% | 588 ms |
| pause | 20 s | 99.848% | 594 ms |
| power loss | 3 s | 99.904% | 588 ms |
| cut off from all | 15 s | 99.890% | 594 ms |
| machine destroyed, and replaced by an empty one | 46 s | 99.891% | 588 ms |
| two nodes that cannot see each other | 12 s | 99.891% | 587 ms |
| 5% loss; it began late, so only 10 s were under load | 20 s | 99.945% | 588 ms |

The longest from a tick to the consumer was 54 ms with no fault and 242 ms with one. The time to
rejoin was not measured here.

## What was broken in the earlier runs

**A wrong applicability time after an outage** (3 nodes, `35b879c`). In the first 150 ms after a
15 s outage of two nodes, seven Mode S reports had a `time_ns` at which their aircraft sent nothing.
Seq 188058 and 188134 were both 87.755 ms late. `beacon_heard` failed on seq 187915 and 188058, and I
first read that as a stale calibration. It was not: with 87.8 ms taken off, the stated age matches
that of a beacon reception. The positions were within 36 m. My guess is that a newly found island is
tied to UTC wrongly. `real_reply` saw the reports too, but tolerates 0.1%.

**A second target** (5 nodes, `b9714df`). Seq 192284, the only report of `~000147`, is 7 m from
Mode S aircraft 21C105, between two of its own reports. The aircraft had just changed its squawk, and
service had returned from a two-node kill about 3 s before. `wam score` finds the same one.

The one on separate machines is alike: seq 583268, `~00019B`, is 2 m from Mode S aircraft AAC107, and
`wam score` finds it too. It came 16 s after a partition had healed, with no fault in force.

Second targets need no fault. Twenty minutes of `wam solve` (`d62ef7c`, seed 104) had three in
1,743,960 reports, all Mode A/C and 340 to 390 m off. `wam score` counts one of them; the other two
are of a track 1,000 ft below the aircraft that I matched them to, and may be merely bad positions.

## Design

A 20-minute record is 12 GB of receptions, on machines that can exchange little. So each stream is
reduced where it arises to a count and a sum of CRC-32s for each second: 47 kB for 169 million lines,
in 131 s of one core, spent while the load runs. A digest shows equality and not inclusion, so the
load must end with everything acknowledged; that is itself a check. The simulator is piped into the
player, so receptions never reach the disk. Checking that 20-minute run took 47 s and 3.3 GB.

A report's calibration age is only its own word. The load therefore keeps the beacon receptions, and
each station used must have delivered one since the stated time. That check found the first fault above.

On a 70 s run the checker and `wam score` agree, with no code in common: 82,959 and 82,874 due
intervals, both 99.918% delivered, and a horizontal p95 of 7 and 7.5 m.

## My mistakes

- **Matching by the nearest reply.** Simulated aircraft pass within metres, so it accused sound tracks:
  six second targets in the 20-minute run, of which the five that I looked at were a passer-by or a
  report over 800 m off. A vote among 15 neighbours on
  each side (`6931563`) left three. No verdict of the two local runs changed.
- **The table blamed a fault for the next.** A kill showed 49% because its last window reached into a
  two-node outage 12 s later. `b9c5cc3` keeps a later outage out of a row.
- **Faults inside the excused time.** In the 3-node run, single faults came 11 s after multiple ones,
  when lateness is still excused. The injector now waits 30 s (`b9714df`).
