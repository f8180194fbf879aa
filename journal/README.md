# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the
choice. Figures here are as they were measured at the time; the current ones are in `docs/`.

[`bugs/`](bugs) has one file for each bug that was found in 0.3.0 or since. [Missed targets](misses.md) lists what 0.7.0 set out to reach and did not, and older lists do so for [0.5.0](misses-0.5.0.md) and [0.3.0](misses-0.3.0.md). [A second reading](second-reading.md) judges what was said to have no fix.

## The engine

- [Attacks on new maps](attacks-on-new-maps.md)
- [Emergencies and codes that came later than in 0.6.0](emergencies-and-codes.md)
- [Who gets a lost id in a crowd](lost-ids-in-a-crowd.md)
- [One region cannot fit a deep low](one-region-and-a-deep-low.md)
- [Reflectors that have a ceiling, and that cover beacons](reflectors.md)
- [The site as the unit of faults](shared-sites.md)
- [Which stations to use, when many hear](choice-of-stations.md)
- [Reports from thin, chance hearing](thin-hearing.md)
- [What still loses the slots of real arrival times](real-times-slot-by-slot.md)
- [Averaging the receivers of a site](averaging-a-site.md)
- [Faults that are likely, and too faint to matter](faint-faults.md)
- [Fewer stations are fitted twice, and where the first ten seconds go](fewer-rims.md)
- [One spread for sites that are all off their surveys](rough-surveys.md)
- [Letting Mode C replies test the sites](mode-c-evidence.md)
- [Where odd networks lose their reports](odd-misses.md)
- [Correcting Mode A/C stamp offsets](mode-ac-offsets.md)
- [How large the calibrator's sample is](size-of-the-sample.md)
- [A GNSS clock as a constant and a bounded stray](bounded-gnss-clock.md)
- [One fit in place of the learners](one-fit.md)
- [Faults that begin in mid-run](faults-that-begin.md)
- [A gate on the risk of each fix](gate-on-risk.md)
- [What the gate missed](what-the-gate-missed.md)
- [Each station's true error, laid beside the fix](errors-by-station.md)
- [Letting the test of a site age](tests-that-age.md)
- [Echoes that nothing has seen](unseen-echoes.md)
- [Timing by GNSS and aircraft](time-sources.md)
- [When spoofing ends](when-spoofing-ends.md)
- [Telling interference from chance, and from our own error](interference.md)
- [Keeping the clocks](calibration.md)
- [Naming a clock that has jumped](clock-jumps.md)
- [Tying islands of time by aircraft](traffic-ties.md)
- [Learning biases one at a time, or together](biases-together.md)
- [Calibration's cost, and its stated errors](calibration-cost.md)
- [Wrong surveys](survey-errors.md)
- [Stations and areas that do not fit](integrity.md)
- [Calibration ran away after an overload](runaway.md)
- [The stated error, with poor receivers and few beacons](stated-error.md)
- [Assuming the air, or learning it](refraction.md)
- [Solving one reply](solving.md)
- [Solving every reply, or only those that a report needs](solving-only-needed-replies.md)
- [Scalar against vector solving](solving-scalar-or-vector.md)
- [How long a reply waits for its stations](waiting.md)
- [Tracks, slots and heights](tracking.md)
- [What a transponder says is a claim](claims.md)
- [Mode A/C association](mode-ac-association.md)
- [Dividing Mode A/C tracking into tiles](tiles.md)
- [The last second targets](second-targets.md)
- [One gate against second targets](track-standing.md)
- [One model for Mode A/C tracking](one-model.md)
- [Telling phantoms from aircraft](phantoms.md)
- [What a tile costs](tile-cost.md)
- [Mixed groups in the lanes](mode-ac-purity.md)
- [Garbled replies](garbled-replies.md)
- [Choosing the leftovers that tiles are given](choosing-leftovers.md)
- [Using the radars](radar-sweeps.md)
- [The first report of a Mode A/C aircraft](first-mode-ac-report.md)
- [Wrong squawks and altitudes](wrong-codes.md)
- [A garbled code is judged pulse by pulse](codes-by-pulses.md)
- [Judging codes by all the replies from a track's place](replies-from-one-place.md)
- [Sums of codes, and merged tracks](sums-and-merges.md)
- [Stations that did not hear the reply](sure-receptions.md)
- [Height in a storm](height-in-a-storm.md)
- [Figures of earlier releases](earlier-figures.md)
- [Accuracy before 0.5.0's last changes](earlier-accuracy.md), and [that of 0.5.0](accuracy-0.5.0.md)
- [What the second generator's horizontal errors are made of](error-budget.md)

## The cluster

- [The surplus goes once a short queue stands](standing-queue.md)
- [One rule for overload](one-rule.md)
- [What times the stations is kept, and a cold engine is let in gradually](ramp.md)
- [A slow third copy stays ready](slow-third-copy.md)
- [Using the faster of two survivors](faster-survivor.md)
- [A crowd delays only itself](late-tiles.md)
- [A report that would be late is not published](overdue-ticks.md)
- [Groups of three](groups-of-three.md)
- [Adding fields to stored and public values](editions.md)
- [Commands that destroyed things unasked](no-silent-destruction.md)
- [Settling cuts, and starting etcd afresh](epochs.md)
- [Naming the electors in each cut](electorate.md)
- [Running etcd inside a node](etcd.md)
- [The node holds etcd's ports](etcd-tunnel.md)
- [How often etcd is asked](leases.md)
- [The length of a tick](tick-length.md)
- [Lanes by hash against lanes by geography](lanes-by-hash-or-geography.md)
- [How many copies of a lane, and whether to wait for both](lane-copies.md)
- [One way to start computing](catching-up.md)
- [Moving work in small pieces](moving-work.md)
- [One way to fetch by digest](fetching-by-digest.md)
- [A crash in the engine](crash-containment.md)
- [Links between nodes](node-links.md)
- [Blocks sorted by lane](sorted-blocks.md)
- [Overload](overload.md)
- [One window of credit](credit.md)
- [Two centres, or one cluster over three sites](two-layouts.md)
- [False alarms and tails of a cluster that holds its load](tails.md)
- [Calibration on every node, or on a few](calibration-everywhere.md)
- [Keys and revocation](keys-and-revocation.md)

## The recording

- [Filing 30 days without an index](recording-layout.md)
- [Ten bytes a reception](recording-size.md)
- [Encoding a reception once](encoding-once.md)
- [What a sync costs](syncs.md)
- [Disks that fill evenly](even-disks.md)
- [Repair, scrub and retention as one audit](repair.md)
- [An all-clear that can be acted on](all-clear.md)
- [Setting tick time back](setting-time-back.md)
- [Restoring, and telling one history from another](restore.md)
- [Asking the stations how far history had got](asking-the-stations.md)

## Stations and consumers

- [The station agent: its clock, its spool and its CPU](station-agent.md)
- [One agent, two centres](agent-for-two-centres.md)
- [One picture from two centres](joined-feed.md)
- [Stamps out of line, and slow wall clocks](receiver-faults.md)
- [What a crowd of stations costs a node](station-connections.md)
- [Handshakes that kept a cluster overloaded](redial-storms.md)
- [One thread for the stations or several, and epoll or io_uring](station-threads.md)
- [The heap](allocator.md)
- [Sending everything twice, or resending when a receipt is slow](resending.md)
- [One CSV reader for spreadsheets and for 2 million rows a second](csv.md)
- [ASTERIX: track numbers and areas](asterix.md)
- [ADS-B and Mode S registers for the tracker](adsb-and-registers.md)

## Speed

- [The lanes on processors without AVX-512](lanes-on-avx2.md)
- [Many thinly heard aircraft on one Mode A/C code](one-code.md)
- [The tiles' first seconds](the-tiles-first-seconds.md)
- [Where the time goes in 0.6.0](where-the-time-goes-0.6.0.md)
- [The target on separate machines, in 0.7.0](the-target-in-0.7.0.md)
- [Twelve and 24 machines](twelve-and-24-machines.md)
- [Which reports are the oldest](oldest-report.md)
- [Tracing a tick through the cluster](tracing.md)
- [The cost outside the engine](outside-the-engine.md)
- [Making Mode A/C lanes and tiles cheaper](sieve.md)
- [Where the time goes in 0.7.0](where-the-time-goes-0.7.0.md)
- [The path of a Mode A/C reception through a lane](mode-ac-columns.md)
- [The gate across faults, and Mode S by frame](gate-across-faults.md)
- [Fewer fixes and fewer gates in Mode S](fewer-fixes.md)
- [Finding a Mode A/C reply's source by its ears](ears.md)
- [Why tiles did not become twice as cheap](tiles-per-pass.md)
- [Reporting a crowd's aircraft sooner](evident-tracks.md)
- [Codes that a search keeps alive](codes-that-a-search-keeps-alive.md)
- [Searching a crowd on packed receptions](packed-search.md)
- [What is left outside the engine](flat-profile.md)
- [What holds a node's memory](node-memory.md)
- [What the compiler's options gain](compiler-options.md)
- [Questions that need separate machines](questions-for-separate-machines.md)
- [A cheaper search of crowds](crowd-search.md)
- [A large region is fitted when its evidence asks for it](fits-by-evidence.md)
- [The calibrator and the publisher are saved where no report waits](saving-aside.md)
- [A vast network's calibrator learns while the lanes work](learning-after-the-tick.md)
- [The gate in packs, and what a Mode S lane still costs](gate-in-packs.md)
- [What the clocks' suspects may cost](open-faults.md)
- [The clocks on several threads, and then as units](clocks-on-threads.md)
- [The cost of 0.7.0's first changes, against 0.6.0](against-0.6.0.md)
- [The performance of 0.5.0 and 0.6.0](performance-0.6.0.md)
- [Passes over the hot paths](speed.md)
- [Making the fit cheap](cheaper-fits.md)
- [What the gate costs](gate-cost.md)
- [Fits on two nodes, and off the reports' way](calibration-by-region.md)
- [What the clocks cost in a large network](clocks-at-scale.md)
- [The engine outside Mode A/C and calibration](engine-outside-mode-ac.md)
- [What Mode A/C costs on `nation`](mode-ac-on-nation.md)
- [Messages, and hand-overs between threads](hand-overs.md)
- [The target on separate machines](the-target.md)
- [The cost of Mode A/C](mode-ac-cost.md)
- [Refusing surplus Mode A/C receptions and replies](surplus-mode-ac.md)
- [The cost of searching the pool](pool-search-cost.md)
- [Running the engine on many threads in one process](one-process-pipeline.md)
- [Calibration on one thread, or on several](calibration-threads.md)
- [Winning back the speed of an export](export.md)
- [The allocator](allocator.md)
- [The baseline, and the first release against it](baseline.md)
- [Speed, release by release](speed-by-release.md)
- [The roofline of 0.5.0](roofline.md)
- [Two running copies and a standby](standbys.md)
- [Checkpoints that stay with the units](large-checkpoints.md)
- [What each command costs](command-times.md)

## Operating

- [Reading history through the cluster](history-through-the-cluster.md)
- [Saying what the load is](load.md)
- [Sizing a centre](sizing.md)
- [Watching the stations, and the agent's own package](watching-stations.md)
- [One verdict on the service](verdict.md)
- [A console that cannot delay a report](console.md)
- [How a console knows of the other centre](console-of-two-centres.md)
- [Assessing a recording without its truth](assessment.md)
- [Explaining from the recording](explain.md)
- [Predicting coverage](coverage.md)
- [A provider's own network, survey and terrain](own-network.md)
- [Playing the past in the console](console-playback.md)
- [Feeds that a display can trust](trusted-feeds.md)
- [Doubts in outputs that have no flags](outputs-without-flags.md)
- [Packaging](packaging.md)
- [The first real upgrade](upgrades.md)

## Testing and checks

- [The release checks of 0.7.0](release-checks.md)
- [Are the tests that changed in 0.7.0 as strict as before?](changed-tests-0.7.0.md)
- [Judging a faster engine in pairs](paired-comparison.md)
- [A simulation that can collapse](costed-simulation.md)
- [Simulating networks as they are built](real-builds.md)
- [Leads that nobody has followed](leads.md)
- [The checker's drills in CI](drills-in-ci.md)
- [The simulator: slices, hearing and what `heard_by` means](simulator.md)
- [The scorer: matching reports to aircraft, and the grid's phase](scoring.md)
- [Simulating an ordinary day, and scoring it fairly](ordinary-day.md)
- [Simulating the cluster](simulation.md)
- [A quick gate, and a shorter whole run](quick-gate.md)
- [Tests that the fit and the gate changed](tests-after-the-fit.md)
- [A second, independent world](second-world.md)
- [An independent check of the promises](independent-check.md)
- [The fault suite and the drills for 0.4.0](fault-runs.md)
- [What the code assumes of others](assumptions.md)
- [Design review](design-review.md)
- [Following the operations guide](guide-check.md)
