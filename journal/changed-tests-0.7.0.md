# Are the tests that changed in 0.7.0 as strict as before?

A change that makes a test fail can be "mended" in the test. So each test that was changed or replaced since 0.6.0 was read again, apart from the work that changed it.
The verdicts are model-labelled. They come from the diffs, and nothing was run unless a row says so. No scenario or scorer changed.
[The last reading](#file-by-file-at-the-release) gives the state at the release, and overrules the earlier ones.

## Eased

| test | in 0.6.0 | now | verdict |
|---|---|---|---|
| `OddNetworks.AnEchoThatNoReplyCanTestSpoilsFewReports` | One run, with at most 3 wrong reports and never four in a row | 20 disturbed runs, with at most 63 wrong, four runs of four, and 92% delivered | The limits are 0.6.0's own figures in those runs, so its pass was luck. But a broken promise now passes, under a name that is no `KnownBug`. |
| Draw 900800897 | No floor; it delivered 41% | A floor of 32% | The test is stricter, but its floor accepts a real loss. See [reflectors](reflectors.md). |
| The draws of `wam_silent_draws` | Most had to keep every promise but delivery | Under half delivered, and no wrong report | The pattern replaces the exit code, so their other promises go unchecked. They have next to no reports. Three tests that passed by silence are gone. |
| `KnownBug.AFlappingNodeOnAmpleLinks…` | Seed 51 | The first seed from 194 to 1,200 that shows it | Seed 51 is now a passing case. Builds that seek no rare seeds assert nothing here. |
| `BothModes.AnEmergencyThatMayBeItsSum…`, `AWingmansEmergencyIsUnchecked…` | Known bugs: from 5 s, the false code should not show | From 5 s it may show only with `codes_unchecked`, and from 8 s it must | A changed promise, and no mend. |

## As strict, or stricter

| test | change |
|---|---|
| The other odd networks | Each draw is a test. A blanket excuse for 24 silent draws became floors or known bugs. `--most-wrong` counts all draws together. |
| `Moving.ANodeThatFallsBehindLetsGo…` | A lag of 4 ticks must now keep its work, and a new case of 32 ticks must let go. Its other checks stand. |
| The cold start in `overload_test.cc` | A known bug became a passing test in the same world, with a check that the case arises. |
| `lasting_faults_test.cc` | Seeds 104 and 59 became passing cases. The first bug has a new seed, 257. The second, an echo on a low path, has none in this file. |
| The archive in `history_test.cc` | Each of the first 60 writes is made to fail. |
| `playback_test.cc`, `test_browser.py` | A stop must now show as unfit. |
| `test_alerts.py` | One new metric is excused from being always present, since it exists only in trouble. More alerts are expected. |
| `far_aircraft.py` | It had come to judge the mean of four seeds, with no control. Now each of eight seeds has the control and 0.6.0's limit. Three miss it, the original seed among them, and are the known bug. |
| The other cases in `both_modes_test.cc` | They check every report of a span, where they checked the last. |

The remaining changes add cases or follow an interface.

## The cadence scorer

0.6.0 changed `reports_per_interval`: of the grids of 1 s that miss equally few slots, it takes the one with the fewest second reports. That can only lower the figure, so it is an easing.
It is a small one. A mean over whole slots depends on the phase only at the ends of a span, and where two reports straddle a slot that is not due. A target that steadily reports too often still shows.
Delivery and accuracy keep the old grid, and so does the independent checker. The rule can stay.

## Undone

`PutBack.AVotersDiskWithOnlyALostHistorysPromise…` was for a time spared etcd's slow foundings, which narrowed a fault test's workload. It has them again, and passes.
About 2 seeds in 24 meet a founding that holds reports for 1.4 s, so a change in the order of messages can still make it fail.

## From 0c2ce223 to 105380d6

A second reading, by an independent check, and again from the diffs alone. No scorer changed, nor any limit, timing, workload or seed of the fault suite.

| test | change | verdict |
|---|---|---|
| Every limit on `longest_wait_for_a_tick` and on the oldest report, in the simulation | None. But a cut may now [withhold an overdue tick's reports](overdue-ticks.md). | **Weaker in effect.** A tick that a ruling emptied still ends a silence, and has no late report, so a stall can pass both limits. |
| `AFivefoldOverloadAmidABacklog`, `CostedNationOfThree.GivesNoLateReport…` | Known bugs became passing tests, on 40 and 10 seeds. | Stricter on age, subject to the row above. The second judges reports where it judged waits, requires a ruling, and its silence is a new known bug. |
| `AThirdCopyShortOfCores.*` | A known bug became two passing tests, in the same world. | Stricter. It checks that units were let go, where it checked that the node was 30 ticks behind, so that lag is no longer drilled here. |
| `Moving.ANodeThatFallsBehindLetsGo…` | A lag of 4 ticks must now let go, where it had to keep its work. | A changed design. Its other checks stand. |
| `OddNetworks.AnEchoThatNoReplyCanTest…` | It is now a `KnownBug`, with the same limits. | As strict, and more honest. |
| `LargeRegion.ManyRoughSurveysAreCorrectedTogether` | It no longer requires 15 m of doubt at the uncorrected sites. | That allowance was replaced. `RoughRegion.*` bound the sites' errors, and not the doubt. |
| `Packs.AComparisonSeesEveryLane` | Deleted, with the code that Highway replaces. | No loss. The risk is now compared at three widths, for two. |
| `Writer.Sbs…AnEmergencyFromModeA…` | It expects the code, where it expected none. | A changed output. |
| `FirstArrivals.PlaceNothingBeyondTheRadioHorizon`, `Room.*`, `Risk.*` | New places, cases and faults. | Stricter. |
| Seven silent or faulty odd networks | They became passing tests, with floors and no wrong report. | Stricter. |
| `LargeStatesOfSeeds`, which is new | Builds that seek no rare seeds run a quarter of them. | As other seeded tests do. |
| `test_alerts.py` | `wam_station_trouble` need not always be present. | It exists only in trouble. |
| `time_sources_test.cc` | It is split in two. | Every line is kept. |
| The checker's `all_clear` | Its proof of a half-empty disk ends at that node's next fault. | Narrower, since that proof was unsound. This reader made the change, so it awaits another. |

## A tick that a ruling emptied

`longest_wait_for_a_tick` took such a tick for the end of a silence. It now does not, if the tick is empty and over 1 s old. Of the 302 tests in the suites that use it, four then failed.
A nation that is left a third of its cores was silent for 8 s, to the end of the stretch, where the old measure gave under 6. Three of 40 fivefold overloads amid a backlog were silent for 2.5 to 2.6 s.

Those two bounds keep the old measure, by which they were set, and a `KnownBug` test of each uses the new. Every other test has the stricter one. The silences are not mended, and nobody else has read this change.

## From 105380d6 on

A third reading, by someone who made none of these changes. No scorer or scenario changed, nor any limit, timing, workload or seed of the fault suite.

| test | change | verdict |
|---|---|---|
| The measure of silence, and its two bounds with `Emptied::kCounts` | As above. | As strict for those two, since that is the measure and the limit that they had. Stricter for all others. But **nothing caps the two true silences,** which can grow unseen. |
| The checker's `all_clear` | Any next fault of the node ended the proof of a half-empty disk. | **Narrower than it had to be,** since only a restart resets the figure. Pauses, cuts and slow disks no longer end it, and a test shows both cases. |
| The checker's drills `overload` and `slow-survivor` | None, but `starve` came to take a set of cores. | **They crashed,** and no test runs them. Mended. |
| `KnownBug.AFlappingNodeOnAmpleLinks…` | It seeks from seed 733, and 194 is a passing case. | Stricter. |
| `Receivers.SnapshotsPutBack` | It names the agent's command. | As strict. |
| `bench/odd_networks.py`, `compare_figures.py` | A draw in which nothing is heard can be written and timed. | No check changed. |
| The recording of format 7 | Made again, with new sums. | As strict from now on. |
| `Joined`, with every output | Over 90% of Mode A/C targets had to come in each era. Now all must that the survivor's own feed has. | Stricter for the joining. Its floor on the survivor's own targets was 75%, where the old test implied 90%. That is restored. |
| `CostedNationOfThree.GivesNoLateReportAsItLosesMost…` | A ruling in 9 seeds of 12, where each of 10 needed one. Each must now have a tick that waits 1.5 s. | As strict: the limit on age stands, and each seed still shows that the case arose. |
| `Ramp.*`, `LargeNetwork.StationsThatReturn…` | They follow a shorter ramp. | As strict. The second looks for the ramp at 2 s, for 5 s, and judges the same stretch. |
| `Cleared.*` | A fix is spared its weighing for 5.5 s, for 1.2, and after a less sound one. | A changed design, and each bound is still exact. The [new worlds](independent-check.md#new-worlds) judge its effect. |
| `SpendInTurn.*` | It no longer equals taking turns. It must keep to the budget, and be the same in any order. | A changed design. What replay needs is still checked. |
| `Corroboration*`, `OnProbation.*`, `Shortages.*`, `Links.*`, the archive's and the attack's tests | New cases. | Stricter. |
| `Learning.TheFitsRegionsDoNotDriftApart` | None, but its network is now one region. A new test has four, and allows a p95 of 25 m, for 20. | **The old test no longer checks what it is named for.** The new one does, in a world that gave 22.6 m before the change too. Nobody has seen it fail for a drift. |
| `ModeCSampler.*` | Replies of doubtful altitude are now given with none, and beside a few Mode S aircraft. | A changed design. Three cases no longer pass on empty output. |
| The odd networks | Six draws have floors, and one more is known to be silent. | Stricter. |
| `CloseAircraft.AnEmergencyIsShownThoughAWingman…` | Each of 14 skies had to show it in 14 reports, none 100 m off. Now 22 of 280 skies may fall short, and 11 reports be that far off, from 80 and 100 m apart. | **Eased for any one sky, and as strict in rate,** by [its author's counts](ears.md): the limits are the old lanes' worst of five sets, so the old pass was luck. A rise by a third could pass. Closer pairs are held to the old limits in 20 times the skies. |
| `KnownBug.AnEmergencyBesideAWingman…` | It seeks among 40 skies. | As other known bugs do. |
| `FirstArrivals.*`, parts of `Scans.*` | Deleted with the sieve's placing. `Sieve.*` became `DenseRadio.*`. | No loss that I could see. |
| `bench/overload.py` | It plays a tape, and counts a silence that lasts to the end. | Stricter. |

## A founding that holds reports up

`PutBack.AVotersDiskWithOnlyALostHistorysPromise…` did fail after a change in the order of messages, with 1,042 ms for 1,000. Each of a founding's three rounds had waited for a node's next review, 78 to 101 ms in all. They now follow at once, in 6 ms, and the test passes unchanged.
That also drew etcd's delays anew. They alone take 3 of 32 seeds past the limit, for 3 of 16 before, so the test can fail again. Only cutting on while an epoch is founded would end that.

## Three more changes

Read by an independent tester (a model), who made none of them. Nothing was run. The last two rows look closer at tests that the third reading lists.

| test | verdict |
|---|---|
| `CostedNationOfThree.GivesNoLateReportAsItLosesMost…`, 4e5871a4 | **As strict on late reports.** Seeds 1 to 12 keep their world and both limits, any further seed must meet them too, and 9 rulings are still needed. Those may now come from 24 seeds, so the share with a ruling may fall from 75% to 38% unseen. That share only shows that the case arose. The test with the limit of 1,100 ms is unchanged. |
| `ModeCSampler.*`, 308fbc88 | **As strict, for a changed design.** Three cases still forbid a doubtful altitude, and now fail on empty output. Both sides of four Mode S aircraft are checked. The case that withheld a station of unknown offset went with its rule, and draws in `TheFitCorrectsOneStationsModeAcStamps` allow no wrong report in its place. The same commit adds 18500070 to the draws that are known to be silent. |
| `Cleared.*`, dc3c86fa and a161f3f5 | **Eased, with the design.** 27 fixes may go unweighed, for 5, and that count is still exact. The case that a timed height of 70 m after one of 40 is weighed was deleted with its rule. After a doubt, a height of 50 m must be weighed, where one of 100 had to be, so the code's 60 m is held only between 50 and 160. A coarse, less tested fix is now spared, and must have an infinite risk of height. Neither commit adds a test that the height filter then ignores it. The cases of a rival, a sharper height and its renewal are new. |

## File by file, at the release

These are all the fault tests, scorers, scenarios and fixtures that lost or changed a line since 0.6.0. Each whole diff was read by an independent tester (a model), who changed none of the product.
Earlier testers made the changes to the checker. **No limit, timing, workload or seed of `tests/faults` changed,** and it only gained lines.

| file | change | verdict |
|---|---|---|
| `bench/odd_networks.py` | New kinds of draw, `--disturbed` and `--against-fewer`. `--most-wrong` counts all draws together. | As strict, or stricter. Only the new draws have added receivers, which make no report due. Its split into four files kept every line, but that the scorer is now told of no shift, where it guessed one. |
| `tests/bench/CMakeLists.txt` | Each draw is a test. Excused draws have floors, or are known bugs of silence. | Stricter, and every seed of 0.6.0 is still run. The first reading was wrong about `wam_silent_draws`: its pattern wants no miss, so their other promises are checked. 9202511 lost its check of the ellipses, but has next to no reports. **15330137 is still eased,** as a known bug with 0.6.0's figures. The known bug of 2000000152 may show in any of six disturbed runs. |
| `tests/bench/gnss.cmake` | The same. | Stricter. Five draws that had no floor have one, and 900016221 is a known bug of silence. |
| `tests/receivers/test_joined.py` | Every Mode A/C target of the survivor must come, and those must be over 90% of all. | As strict, or stricter. |
| `tests/receivers/test_snapshots.py` | It names the agent's command. | As strict. |
| `tests/simulation/overload_test.cc` | Two known bugs became passing tests. | Stricter. **Restored:** the fivefold overload's limit of 2.5 s is on the true silence, and all 40 seeds pass. |
| `tests/simulation/service.cc`, `service.h` | A tick that a ruling emptied ends no silence. | Stricter. Only the known bug of a nation with a third of its cores keeps the old measure. Its true silence lasts to the end of the stretch, so nothing can cap it. |
| `tests/simulation/moving_test.cc` | A lag of 32 ticks, beside that of 4. | Stricter. The old case is again as it was in 0.6.0. |
| `tests/simulation/narrow_links_test.cc` | The flapping node's known bug is gone, and its six seeds pass at the same limit. A new known bug seeks its seed. | Stricter. The return of the stations keeps its seeds and both limits. |
| `tests/simulation/simulation_test.cc` | The known needless leap is sought with 0 to 12 idle stations. | As other known bugs are. It is not mended. |
| `tests/simulation/put_back_test.cc` | The lost history's promise is a function, which a known bug shares. | As strict: the same seeds, limit and checks. This reader made the change. |
| `tests/simulation/audit.cc` | The reference run takes the new sample, and each cut's late tiles. | As strict. It still has only the cuts and the blocks. |
| `tests/simulation/process.cc`, `outsiders.cc`, `life.h` | Costed cores, a crowd of stations, work that is done aside, and traces. | As strict. Each is off in the old worlds, but for the work aside, which is the product's. That draws a delay, so seeds take other courses. |
| `tests/checker/injector.py` | A refilled disk is compared with the less of what it held and what another holds, for up to 10 s. A lost machine's folder is deleted. | **Narrower,** but only by what the others delete as expired. Its size is still taken at the all-clear. |
| `tests/checker/status_checks.py` | A restart ends the proof of a half-empty disk. | **Narrower,** since that proof was false. A test shows both cases. |
| `tests/checker/consume.py` | The resuming consumer runs until it has caught up. | Its feed must still be exact. **Its time to catch up has no limit,** which was never promised. |
| `tests/checker/check.py`, `feed_checks.py` | `beacon_heard` is called from elsewhere. | As strict on one machine. It is left out on separate ones, as the README says. |
| `tests/checker/stream_checks.py` | An archive may lack nothing that has expired. | Stricter. |
| `tests/checker/digest.py`, `audit.py`, `load.py` | Digests are made in parallel, and in parts. | As strict. A part that is missing, or whose source failed, breaks the promise. |
| `tests/checker/drills.py`, `local_run.py`, `testbed.py` | Three more drills, and options for retention, an archive and long ticks. | Stricter. The old drills and the defaults stand. |
| `tests/checker/centres_run.py`, `truth.py`, `watch.py`, `README.md` | Disabled stations get no agent, the truth can be shifted, and one more counter is kept. | No check changed. |

Other tests changed in the last hours:

| test | verdict |
|---|---|
| `CloseAircraft.AnEmergencyIsShownThoughAWingman…`, 90f5b99a | **Restored,** with its 14 skies and their limits. The count over 280 skies stays as another test, with limits of 12 and 8, for 22 and 11. |
| `Ramp.*`, d60f89ef and c03c3433 | A changed design. Each time is as exact as before. Two cases went with the pace that depended on room. |
| `Joining.LoneTargetsKeepTheirIds…`, 59e29c63 | As strict. Its run is now a function, which two known bugs share. This reader made the change. |
| `AStarvedNation.*`, dec32119 | Stricter. Each of the 12 seeds keeps its world and limits, and must now show a ruling, in one of ten moments. |
| `ThroughTheCluster.ReadingGoesOnThroughTheDeath…`, d15c0bc7 | As strict. It kills the node that is read first, since the one that it killed is no longer read. |
| `LargeNetwork.StationsThatReturnCost…`, d07d8165 | It failed, and was replaced. **Stricter on loss, and looser on delay.** Reports are counted by their own times and none may be missing, where one might. They may be published up to 1.5 s later, which is the promise. |
| `Learning.TheFitsRegionsDoNotDriftApart`, 8b7a79dc and 67633cc7 | **Restored.** It has its old world and limits, and checks that there are three regions. |
| `NetworkFit.ALargeNetworkHasRegions…`, 67633cc7 | A changed design: two regions, for one. What it checks of an edit stands. `ADeepLowMisplacesNoStation…` is new. |
| `test_edges.py`, a feed's restart, 27800b7c | It failed once, with three breaks for one. Of two reports at one place it now takes the nearer in time. As strict: a repeat or a second gap still shows, and the limits stand. **That this was the cause is inferred,** since 12 more runs did not fail. |
| `KnownBug.RoughSurveysOfNoisyStations…` | Seed 62014 is a passing test, with 96%. The bug stays, with 86% at seed 71005. |
| `KnownBug.AColdStartInDenseRadio…`, b595d8a7 | Mended, and replaced by `Learning.TheFirstFitTakesNoGuessedRate…`, which has a floor. Run again by this reader, its world has no wrong report of 10,063, for 22. |
| `KnownBug.AirlinersFarOutside…`, b595d8a7 | **Seed 2 is no longer run,** and 14 has its place. It is not mended: it now names a sound station, for a sound beacon, and no test expects that. The passing seeds stand. |
| The recording of format 7 | Made again, before its release. Formats 1 to 6 are untouched. |
| `Scans.*`, `ACrew.*`, `Garbling.*`, `BothModes.*`, `Border.*`, `Routing.*`, and those of `wam explain`, history and the console | New cases, or a new interface. |
