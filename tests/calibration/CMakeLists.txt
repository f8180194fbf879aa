# Measures the calibration stage alone against a simulated run's truth. See
# journal/calibration.md.
add_executable(calibration_bench calibration_bench.cc timing_errors.cc namings.cc)
target_link_libraries(calibration_bench PRIVATE wam_engine Boost::json)
