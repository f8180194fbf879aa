# Odd networks that GNSS or aircraft time.
wam_odd_draws(KnownSeed.OddNetworksWithGnss 900000087 900000133 900000157 900000280 900001060)
wam_odd_draws(OddNetworks.AStepOfManyGnssClocksSpoilsNoReport 900001071 900003017 900003251
              WITH --most-wrong 0)
wam_odd_draws(OddNetworks.AFastDragOfGnssSpoilsNoReport 900003146 900003260 WITH --most-wrong 0)
wam_odd_draws(OddNetworks.DragsOfGnssUnderThinSkiesSpoilNoReport 900010055 900010073:30 900010291
              900012165:49 900013041 900013193 900015036 900015126 900016007:40 900017081 900010064
              900012161 WITH --most-wrong 0 --attack drag)
wam_odd_draws(OddNetworks.ADragOfGnssSpoilsNoReportBeforeItShows 900010020 900010034 900011284
              900012262 900013070 900016080 900020257 900020436 900020524 900031386 900032492
              WITH --most-wrong 0 --attack drag)
wam_silent_draws(ADragOfGnssUnderAThinSkyCanSilenceANetwork 900016221 WITH --attack drag)
# Of 3,000 draws, these have 12 wrong reports: journal/bugs/slow-drags-of-gnss.md.
wam_odd_test_expecting(KnownBug.ADragOfGnssThatAFewAircraftCannotSeeSpoilsReports
                       "all . 9 . [^\n]*% . [0-9] . ([1-9]|1[0-2]) . " --attack drag
                       900030176 900030405 900030850 900030903 900030906 900030939
                       900031117 900031689 900032663)
# journal/bugs/first-reports-after-a-stop.md
wam_odd_test_expecting(KnownBug.AFirstReportAfterAStopAmidADragOfGnssCanBeWrong
                       "all . 2 . [^\n]*% . [0-9] . [12] . " --attack drag --stops 1 901400109
                       901400254)
wam_odd_draws(OddNetworks.ASquawkThatReadsAsAnAltitudeMakesNoTargetOffACoast 900052482
              WITH --most-wrong 0 --attack drag)
wam_odd_draws(OddNetworks.ANewModeAcTrackWaitsForRoughClocks 900017124 WITH --attack drag)
wam_odd_draws(OddNetworks.SixStationsRecoverFromAnAttackOnGnss 900003124:49 WITH --most-wrong 0)
wam_odd_draws(OddNetworks.ClocksThatFewAircraftTimeHideNoFaultySite 900800897:32 900812157 900813965
              900822433 900822435 900826546 WITH --most-wrong 0 --seconds 240)
