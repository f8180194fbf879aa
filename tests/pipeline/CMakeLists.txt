# The whole engine in one process, on simulated traffic.
wam_tests(pipeline_test SOURCES pipeline_test.cc upheaval_test.cc learning_test.cc time_sources_test.cc
          USES wam_explain wam_feed wam_sim)

# Times the engine without reading or writing. See docs/tracking.md.
add_executable(engine_bench engine_bench.cc)
target_link_libraries(engine_bench PRIVATE wam_cluster)

add_executable(solver_bench solver_bench.cc)
target_link_libraries(solver_bench PRIVATE wam_engine)
