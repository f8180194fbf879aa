# Real processes from a receiver's port to a consumer's. They share their tools with bench/.
function(receivers_benchmark name script)
  wam_ports(port)
  add_test(NAME Receivers.${name}
           COMMAND python3 ${PROJECT_SOURCE_DIR}/bench/${script} --base-port ${port}
                   --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam> ${ARGN})
  set_tests_properties(Receivers.${name} PROPERTIES LABELS processes TIMEOUT 300)
endfunction()

function(receivers_test name script)
  wam_ports(port)
  add_test(NAME Receivers.${name}
           COMMAND ${CMAKE_COMMAND} -E env
                   PYTHONPATH=${PROJECT_SOURCE_DIR}/bench:${PROJECT_SOURCE_DIR}/tests/faults
                   WAM=$<TARGET_FILE:wam> SABOTAGE=$<TARGET_FILE:sabotage> BASE_PORT=${port}
                   python3 ${CMAKE_CURRENT_SOURCE_DIR}/${script})
  set_tests_properties(Receivers.${name} PROPERTIES LABELS processes TIMEOUT 300)
endfunction()

receivers_benchmark(BeastToAsterixWhileANodeIsKilled receivers_to_asterix.py --scenario small
                    --seconds 25)
receivers_benchmark(RadarcapesUnderAttackWithNoBeacon receivers_to_asterix.py
                    --scenario ${CMAKE_CURRENT_SOURCE_DIR}/radarcapes.toml --seconds 25)
receivers_benchmark(TwoCentresMakeOnePicture two_centres.py --scenario small --seconds 26
                    --least-pct 95 --oldest-ms 1500 pause ahead restart cut shifted)
receivers_test(AgentsAndConsumers test_edges.py)
receivers_test(FeedsThroughStallsAndRestores test_feeds.py)
receivers_test(StepsOfTheWallClock test_clock_steps.py)
receivers_test(TwoCentres test_centres.py)
receivers_test(TwoCentresRunAsOne test_run_as_one.py)
receivers_test(SnapshotsPutBack test_snapshots.py)
receivers_test(EveryOutputOfTwoCentres test_joined.py)
receivers_test(FilesThroughChangesOfCentre test_feed_files.py)
receivers_test(AgentsTellTheirCondition test_agent_condition.py)
receivers_test(Tapes test_tape.py)
set_tests_properties(Receivers.TwoCentres Receivers.TwoCentresRunAsOne PROPERTIES TIMEOUT 600)

wam_tests(suspension_test SOURCES suspension_test.cc USES wam_feed)
target_link_options(suspension_test PRIVATE -Wl,--wrap=clock_gettime)
