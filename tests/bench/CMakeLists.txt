# Runs each benchmark small. They score what they measure, so each is also a test from end to end.
function(wam_small_benchmark name label)
  add_test(NAME Benchmark.${name}
           COMMAND ${PROJECT_SOURCE_DIR}/bench/${name}.py ${ARGN} --seconds 20
                   --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
  set_tests_properties(Benchmark.${name} PROPERTIES LABELS ${label} TIMEOUT 300)
endfunction()

wam_small_benchmark(engine_rate unit --scenario small --repeats 1)
wam_small_benchmark(accuracy unit small --seeds 2)
wam_small_benchmark(time_sources unit --stations 20 --seeds 1)
wam_ports(port)
wam_small_benchmark(live_cluster processes --scenario small --check --base-port ${port})

file(WRITE ${CMAKE_CURRENT_BINARY_DIR}/worse.jsonl
     [[{"scenario": "second-world/dense_radio", "seed": 860001, "seconds": 40, ]]
     [["broken": {"one_target": {}}, ]]
     [["overall": {"false_second_target": 3}}]])
add_test(NAME Benchmark.AnExpectedFailureMayNotGrow
         COMMAND ${PROJECT_SOURCE_DIR}/bench/accuracy.py --known
                 --pool ${CMAKE_CURRENT_BINARY_DIR}/worse.jsonl)
set_tests_properties(Benchmark.AnExpectedFailureMayNotGrow PROPERTIES LABELS unit
                     PASS_REGULAR_EXPRESSION "has 3 second targets, and had 2")

# Of `bench/accuracy.py --known`, one run for each kind of second target that formations have shown.
if(NOT WAM_SANITIZE)
  foreach(seed 2400017 2500021 2500034 2500141 2600088)
    add_test(NAME KnownSeed.Formations${seed}
             COMMAND ${PROJECT_SOURCE_DIR}/bench/accuracy.py
                     ${PROJECT_SOURCE_DIR}/bench/scenarios/formations.toml:${seed}@120
                     --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
    set_tests_properties(KnownSeed.Formations${seed} PROPERTIES LABELS unit TIMEOUT 600)
  endforeach()

  # These deliver under half, which is a bug: journal/bugs/silent-odd-networks.md.
  set(silent_draws 934 2000014 2000021 9200128 9202511 10000104 11000642 11002810 11003552 11004900
      13042763 18200033 18200106 18200114 18200145 18200210 18200274 900003124 900010073 900012165
      900016007 900016221 900800897 18200037)
  list(TRANSFORM silent_draws PREPEND no_silence: OUTPUT_VARIABLE excuses)
  function(wam_odd_test name)
    add_test(NAME ${name}
             COMMAND ${PROJECT_SOURCE_DIR}/bench/odd_networks.py ${ARGN} --jobs 1
                     --excuse ${excuses}
                     --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
    set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT 900)
  endfunction()
  function(wam_odd_test_expecting name expected)
    set(excuses)
    wam_odd_test(${name} ${ARGN})
    set_tests_properties(${name} PROPERTIES PASS_REGULAR_EXPRESSION ${expected})
  endfunction()

  # Of `bench/odd_networks.py --known`, a draw for each kind of fault that once spoilt reports.
  wam_odd_test(KnownSeed.OddNetworks 209 586 615 899 934 1000550 9200032 9200128 9310293 9310633
               10000518 11000576 11000814)
  wam_odd_test(KnownSeed.AModeAcTrackAtItsSquawksHeight 11001050)
  include(gnss.cmake)
  wam_odd_test(OddNetworks.AFaultySiteSpoilsNoReportOfTheFirstSeconds --seconds 15 10000361 13002387
               13002691 13005907 13006383 13006447 11005167)
  wam_odd_test(OddNetworks.PooledEllipsesHold --seed 2000001 --draws 30 --seconds 60)
  wam_odd_test(OddNetworks.GiveNoWrongReports 9310019 10000104 11001469 11002062 11002599 13001062)
  wam_odd_test(OddNetworks.AFaultThatBeginsAmongFewStationsSpoilsNoReports 11000506 11000642
               12000077 12000542 12000766 12001023)
  wam_odd_test(OddNetworks.AnAltitudeThatTurnsFalseSpoilsNoReport --most-wrong 0 --least-delivered
               95 9310678)
  wam_odd_test(OddNetworks.AFarAircraftIsNotReportedBehindItsTurn 11001510)
  wam_odd_test(OddNetworks.AFaintEchoDoesNotSpoilAFarAircraftsReports 11003552)
  wam_odd_test(OddNetworks.TheMapOfEchoesDoesNotDivergeAmongSixStations 11003820)
  wam_odd_test(OddNetworks.AFitThatDivergesStartsAgain --most-wrong 0 --least-delivered 70 11005685)
  wam_odd_test(OddNetworks.FourCountersUnderOneIdStopNoOtherClock --most-wrong 0 --least-delivered
               95 11005746)
  wam_odd_test(OddNetworks.EllipsesThatWereFarTooSmallHold 9201218 9310182 10000132 10000266 11002818
               11002852 2000035 9202511)
  set_tests_properties(OddNetworks.EllipsesThatWereFarTooSmallHold
                       PROPERTIES FAIL_REGULAR_EXPRESSION "85% in the ellipse: [0-9]")
  # 0.4.0 delivers 99.7%.
  wam_odd_test(OddNetworks.ASkyOfModeAcAloneIsDelivered --most-wrong 0 --least-delivered 97
               10000087)
  wam_odd_test(OddNetworks.ASiteThatCreepsUnderModeAcTrafficSpoilsNoReports --mode-ac-share 0.85
               --seconds 90 13030139 13034487 13044976)
  wam_odd_test(OddNetworks.ABeaconThatCreepsUnderModeAcAloneSpoilsNoReports 11002810)

  wam_odd_test(OddNetworks.IslandsThatOnlyAircraftTieDoNotDriftApart 11005940)
  wam_odd_test(OddNetworks.ABeaconThatCreepsUnderASlowAircraftSpoilsNoReports 11004900)
  wam_odd_test(OddNetworks.ALastingErrorOfHeightStaysWithinThePromise --seconds 60 14020002)
  wam_odd_test(OddNetworks.AReflectorThatPassesForAPathsEchoIsStillAllowedFor 11006153)
  wam_odd_test(OddNetworks.AnUnseenErrorAtOneStationSpoilsNoHeights 11006678)
  wam_odd_test(OddNetworks.ABeaconThatIsDrivenAwayUnseenSpoilsNoReports --mode-ac-share 0.85
               --seconds 90 13042763)

  wam_odd_test(OddNetworks.AnAdoptedEchoThatTheMapLeavesInSpoilsNoReports --seconds 430 11009333)

  wam_odd_test(OddNetworks.ATrackThatCoastsThroughDoubtSpoilsNoReport --most-wrong 0 11009303)

  wam_odd_test(OddNetworks.AnEchoThatNoReplyCanTestSpoilsNoRunOfReports --most-wrong 3 15330137)
  wam_odd_test(OddNetworks.AnEchoThatTheSolverFirstLeavesOutSpoilsNoReport --most-wrong 0
               2000700135)
  wam_odd_test(OddNetworks.AReflectorOfAnyWidthSpoilsNoReports --focus echo 18200011 18200014
               18200052 18200263)
  wam_odd_test(OddNetworks.AReflectorThatPassesForTwoOtherFaultsSpoilsNoReport --most-wrong 0
               --focus echo 18200285)
  wam_odd_test(OddNetworks.AMisplacedBeaconUnderModeAcAloneSpoilsNoReports --focus mode-ac 18200033
               18200106 18200114 18200145 18200210 18200274)
  wam_odd_test(OddNetworks.AMisplacedBeaconThatModeAcFixesHardlyShowSpoilsNoReport --most-wrong 0
               --focus mode-ac 18200037)

  # journal/bugs/faults-that-begin-in-new-draws.md
  wam_odd_test_expecting(KnownBug.AFaultThatBeginsInMidRunCanSpoilARunOfReports
                         "four wrong in a row: 2001000339 2001000658" 2001000339 2001000658)
  # journal/bugs/echo-that-no-reply-shows.md
  wam_odd_test_expecting(KnownBug.AnEchoThatNoReplyShowsMovesAircraftOutsideTheStations
                         "four wrong in a row: 2000000152" 2000000152)
  wam_odd_test_expecting(KnownBug.AMisplacedStationAmongFiveCanSpoilAReportBeforeItIsNamed
                         "over 0.5% wrong: 2000900963" 2000900963)
  wam_odd_test_expecting(KnownBug.OneFaultySiteSilencesSomeSmallNetworks
                         "under half delivered: [0-9]" 11002810 11004900)
  wam_odd_test(OddNetworks.ASlowAircraftJustOutsideTerminalAirspaceHasTheRateEnRoute 11002062
               2000900153)
  wam_odd_test_expecting(KnownBug.AnAircraftThatLingersJustOutsideTerminalAirspaceKeepsItsRate
                         "another promise broken: 2000900083" 2000900083)
  set(right_and_under_half "all . 1 . [1-4]?[0-9][.][0-9]*% . [0-9.]*% . 0 . 0 ")
  wam_odd_test_expecting(KnownBug.AStationWhoseStampsGoByLevelSilencesACoastOfFive
                         "${right_and_under_half}" 9202511)
  wam_odd_test_expecting(KnownBug.AMisplacedBeaconSilencesASkyOfModeAcAlone
                         "${right_and_under_half}" --focus mode-ac 18200037)
  # 0.4.0 delivers 100%, all of it right.
  wam_odd_test_expecting(KnownBug.ALoneBeaconWhoseCreepNoAircraftCouldSeeSilencesItsCell
                         "${right_and_under_half}" 11005107)

  # journal/bugs/eased-limits.md. Neither may get worse. 0.3.0 delivers 97% of the first.
  wam_odd_test_expecting(KnownBug.AFaultyStationOnACoastCostsAFifthOfTheReports
                         "all . 1 . [78][0-9][.][0-9]*% . [0-9.]*% . 0 . 0 " 1000914)
  wam_odd_test_expecting(KnownBug.EllipsesAreTooSmallOffOneCoast
                         "all . 1 . [^\n]*% . 0 . 0 . (8[5-9]|9[0-2])[.]" 2000035)

  # 0.4.0 delivers 97.2%, and 1.5 points less would do.
  add_test(NAME KnownSeed.AnOrdinaryDayStartsQuickly
           COMMAND ${PROJECT_SOURCE_DIR}/bench/accuracy.py ordinary-day:7101@60
                   --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
  set_tests_properties(KnownSeed.AnOrdinaryDayStartsQuickly PROPERTIES LABELS unit TIMEOUT 900
                       PASS_REGULAR_EXPRESSION "7101: delivered 9(5[.][7-9]|[6-9])")
endif()
