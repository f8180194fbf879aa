# Runs each benchmark small. They score what they measure, so each is also a test from end to end.
function(wam_small_benchmark name label)
  add_test(NAME Benchmark.${name}
           COMMAND ${PROJECT_SOURCE_DIR}/bench/${name}.py ${ARGN} --seconds 20
                   --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
  set_tests_properties(Benchmark.${name} PROPERTIES LABELS ${label} TIMEOUT 300)
endfunction()

wam_small_benchmark(engine_rate unit --scenario small --repeats 1)
wam_small_benchmark(accuracy unit small --seeds 2)
wam_small_benchmark(live_cluster processes --scenario small --check --base-port 21900)

# Of `bench/accuracy.py --known`, one run for each kind of second target that formations have shown.
if(NOT WAM_SANITIZE)
  foreach(seed 2400017 2500021 2500034 2500141)
    add_test(NAME KnownSeed.Formations${seed}
             COMMAND ${PROJECT_SOURCE_DIR}/bench/accuracy.py
                     ${PROJECT_SOURCE_DIR}/bench/scenarios/formations.toml:${seed}@120
                     --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
    set_tests_properties(KnownSeed.Formations${seed} PROPERTIES LABELS unit TIMEOUT 600)
  endforeach()

  # Draws of the campaign that once had a class over 150 m, or Mode S reports over 1 km off.
  add_test(NAME KnownSeed.OddNetworks
           COMMAND ${PROJECT_SOURCE_DIR}/bench/odd_networks.py 209 586 615 899 934 --jobs 1
                   --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>)
  set_tests_properties(KnownSeed.OddNetworks PROPERTIES LABELS unit TIMEOUT 600)
endif()
