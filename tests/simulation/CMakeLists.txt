file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "(_test|/main)\\.cc$")
add_library(simulation STATIC ${sources})
target_link_libraries(simulation PUBLIC wam_cluster wam_station wam_feed)

add_library(simulation_main OBJECT main.cc)
target_link_libraries(simulation_main PUBLIC simulation CLI11::CLI11)
add_executable(simulate)
target_link_libraries(simulate PRIVATE simulation_main)
set_target_properties(simulate PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

file(GLOB tests CONFIGURE_DEPENDS *_test.cc)
wam_tests(simulation_test SOURCES ${tests} USES simulation)

# In parts, so that they run side by side. The sanitizers make a seed about ten times as dear.
set(seeds 50)
if(WAM_SANITIZE)
  set(seeds 4)
endif()
foreach(first RANGE 1 400 50)
  add_test(NAME Simulation.SeedsFrom${first} COMMAND simulate --seed ${first} --seeds ${seeds})
endforeach()
foreach(first RANGE 1 100 50)
  add_test(NAME Simulation.CrowdedFrom${first}
           COMMAND simulate --crowded --seed ${first} --seeds ${seeds})
endforeach()
if(NOT WAM_SANITIZE)
  foreach(seed RANGE 1 4)
    add_test(NAME Simulation.LongRun${seed} COMMAND simulate --nodes 3 --seed ${seed} --rounds 15)
    set_tests_properties(Simulation.LongRun${seed} PROPERTIES COST 100)
  endforeach()
  # A slow search for old blocks shows in about one of these in 25.
  foreach(first RANGE 1 100 25)
    add_test(NAME Simulation.ThirdOpinionsFrom${first}
             COMMAND simulate --nodes 12 --fault odd-copy --seed ${first} --seeds 25)
    set_tests_properties(Simulation.ThirdOpinionsFrom${first} PROPERTIES COST 60)
  endforeach()
endif()

# Makes BUG.cc, a broken copy of SOURCE.
function(broken_copy bug source)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/plant_bug.py)
  add_custom_command(OUTPUT ${bug}.cc
                     COMMAND python3 ${script} ${bug} ${PROJECT_SOURCE_DIR}/src/${source} ${bug}.cc
                     DEPENDS ${script} ${PROJECT_SOURCE_DIR}/src/${source})
endfunction()

# planted_bug(BUG SOURCE FAULT SYMPTOM [NODES [SEEDS]]) builds the simulation with a broken copy of
# SOURCE, which the linker takes in place of the library's, and requires that fault to bring out the
# symptom.
function(planted_bug bug source fault symptom)
  broken_copy(${bug} ${source})
  add_executable(${bug} ${bug}.cc)
  target_link_libraries(${bug} PRIVATE simulation_main)
  add_test(NAME PlantedBug.${bug}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/catch-bug $<TARGET_FILE:simulate>
                   $<TARGET_FILE:${bug}> ${fault} ${symptom} ${ARGN})
endfunction()

if(NOT WAM_SANITIZE)
  set(lost "is on . disks")
  planted_bug(acknowledge_after_one_disk cluster/ingest/block_sender.cc cut-from-peers ${lost})
  planted_bug(skip_the_sync_of_blocks recording/intake.cc power-loss ${lost})
  planted_bug(skip_the_sync_of_cuts recording/cut_store.cc power-loss ${lost})
  planted_bug(write_an_old_cut_after_a_pause cluster/ticks/proposer.cc stutter-all
              "no recovery|differs")
  planted_bug(accept_while_ending_a_lease cluster/consensus/tenure.cc stutter-all
              "differs|no recovery")
  planted_bug(settle_on_one_vote cluster/consensus/cut_log.cc power-loss-in-a-founding
              "differs|history went on|${lost}")
  planted_bug(start_an_epoch_without_all_voters cluster/consensus/epoch_keeper.cc stale-majority
              "differs|${lost}")
  # This one took 161 seeds to show, and the others under ten.
  planted_bug(take_the_founders_from_the_settings cluster/consensus/epoch_keeper.cc
              retire-and-lose-a-disk "differs|history went on|history was restored|${lost}" 5 800)
  planted_bug(forget_the_promised_epoch cluster/consensus/epoch_keeper.cc
              slow-clocks-and-power-loss "differs|history went on|other results|no recovery|${lost}")
  planted_bug(follow_any_higher_epoch cluster/consensus/history_guard.cc lost-history
              "differs|history began|no recovery|${lost}")
  planted_bug(keep_a_lost_historys_reports recording/lineage_mark.cc lost-history "differs")
  planted_bug(take_silence_for_absence cluster/compute/block_supply.cc stalled-reads-after-a-crash
              "differs|no publisher has")
  planted_bug(checkpoint_past_unstored_reports cluster/compute/checkpoints.cc
              all-report-writes-fail "on no disk|no recovery")
  planted_bug(publish_a_lane_without_comparing cluster/compute/ballots.cc wrong-copy differs)
  # The publishers' own comparison would mostly hide it.
  broken_copy(second_no_publisher cluster/publish/publisher_check.cc)
  target_sources(publish_a_lane_without_comparing PRIVATE second_no_publisher.cc)

  # No random run is long enough for history to expire.
  broken_copy(vote_only_with_every_cut cluster/consensus/cut_log.cc)
  broken_copy(ignore_other_engines_checkpoints cluster/node.cc)
  add_executable(need_expired_cuts vote_only_with_every_cut.cc ignore_other_engines_checkpoints.cc
                                   cold_start_test.cc)
  target_link_libraries(need_expired_cuts PRIVATE simulation GTest::gmock_main)
  add_test(NAME PlantedBug.need_expired_cuts
           COMMAND need_expired_cuts --gtest_filter=ColdStart.AnUpgradeNeedsNoCutThatHasExpired)
  set_tests_properties(PlantedBug.need_expired_cuts PROPERTIES PASS_REGULAR_EXPRESSION
                                                               "1 FAILED TEST")
endif()

# journal/bugs/slow-backlog-after-a-stop.md
add_test(NAME Simulation.ABacklogDrainsAfterAStopBetweenDistantSites COMMAND simulate --seed 7801133)
set_tests_properties(Simulation.ABacklogDrainsAfterAStopBetweenDistantSites PROPERTIES
                     LABELS unit TIMEOUT 600)
