# A leap of `seq` trusted the clocks

**Found by** an independent tester (a model): `restore_does_not_leap_after_a_fast_clock`, `slow_clocks_hide_snapshots`, `fast_boot_hides_snapshots`, and three leads.

**How it showed.** About 300 numbers named two reports. In one case a restore had once been run under a clock that was a day fast, so the next did not leap.
In the other, snapshots were started under slow clocks, and the bundles' notes were not believed. One copy, put back twice under slow clocks, landed only 7,320 apart.

**Cause.** A leap went to the time of the break, and nothing checked that against what had been used. A mark was believed only if its epoch was below the present one, which is a reading of the clocks too.

**Fix.** Leaps go to the *seq clock*, which is tick time plus a lead that each cut carries. The lead grows whenever the seq clock would go back.
If anybody in reach shows a higher reading, the leap lands a random one to two days past it. The witnesses are the disks, the bundles' notes, which nodes now renew each minute,
the admin folder, stations' marks and feeds. They may raise a leap until its first report. A mark counts whatever its epoch, and also from an agent that sends no receptions.

**Cost.** Cuts have a new version, so an archive of 0.5.0 needs a new folder.

**Not built.** Founding a new epoch above every mark. A mark would then bound `seq` exactly, but one lying station could stop the cluster for seconds, again and again.

**What failed.** Believing every mark let one of all ones cause a leap (`PutBack.OneStationWithAnAbsurdMark…`). Readings after the year 2112 are no evidence.

Another independent tester (a model) broke the fix five times. `--from-seq 1` worked the first number out from the time (`from_seq_1_fails_after_a_wrong_clock`), and now asks for the first tick.
A restart before the stations were back leapt again, since their marks were counted from that restart (`restart_before_the_stations_return_leaps`). They count from where their history parted.
The tests are `Inquiry.AFeedThatAsksForAll…` and `ARestartBeforeTheStationsAreBack…`.
A fast leap that 0.5.0 had made left no lead (`upgrade_reuses_seq_after_an_old_fast_leap`), so each epoch now checks the lineage (`SeqLeap.TheSeqClockPassesAFastLeap…`).
A feed counted only by its tick, which is used again (`leap_lands_below_a_connected_feed`, `failed_file_makes_a_restart_leap`). Its number now decides too (`Inquiry.ALeapPassesWhatAFeedHad…` and `AFeedThatALeapHasPassed…`).

**What remains.** A station's mark tells the epoch of its history, and not its lead. If that history had itself leapt past the time, and only stations saw it, the next leap may land below it. The ranges then overlap only by chance: about once in 300, after a day at the peak.

**Tests.** `SeqLeap.*`; `Inquiry.SlowClocksHideNoBundlesNote`, `ALeapPasses…`, `SoDoesALeapThatWasMadeBefore…`, `TwoLeapsFromOneCopy…` and `AnAgentWhoseReceiverIsDown…`.
