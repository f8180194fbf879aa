# What runs under the thread sanitizer. It cannot follow oneTBB, which the offline commands use, or
# the jump out of a crashed job.
if(WAM_SANITIZE_THREADS)
  function(threads_test name)
    add_test(NAME Threads.${name} COMMAND ${ARGN})
    set_tests_properties(Threads.${name} PROPERTIES LABELS threads TIMEOUT 1800
      ENVIRONMENT TSAN_OPTIONS=suppressions=${CMAKE_CURRENT_SOURCE_DIR}/suppressions.txt)
  endfunction()

  # These take minutes here, and start no thread.
  string(JOIN : unthreaded
         JoinedTracks.ThePeakFits* Joining.KeepsItsPromisesThroughSeededFaults
         Joining.NoNumberIsReused* Joining.TheReserveKeepsUp* Seeds/SpoolBySeed.*
         Seeds/TwoCentresBySeed.* StarvedJoining.* TwoCentres.AreNeverWorse*
         TwoCentres.OnANarrowLink*)
  set(layers net station feed console)
  foreach(layer IN LISTS layers)
    foreach(shard RANGE 5)
      threads_test(${layer}${shard} ${CMAKE_COMMAND} -E env GTEST_TOTAL_SHARDS=6
                   GTEST_SHARD_INDEX=${shard} $<TARGET_FILE:${layer}_test>
                   --gtest_filter=-${unthreaded})
    endforeach()
  endforeach()
  threads_test(recording recording_test --gtest_filter=*OtherThreads*)
  threads_test(node node_test --gtest_filter=NodePort.*:NodeLog.*:*AQueueKeeps*:*EveryComputeThread*)
  wam_ports(port)
  threads_test(cluster ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/bench BASE_PORT=${port}
               WAM=$<TARGET_FILE:wam> python3 ${CMAKE_CURRENT_SOURCE_DIR}/test_cluster.py)

  set_tests_properties(Threads.cluster PROPERTIES TIMEOUT 400)

  list(TRANSFORM layers APPEND _test)
  add_custom_target(threaded DEPENDS wam recording_test node_test ${layers})
endif()
