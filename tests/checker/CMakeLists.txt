# Debian's Python, which has python3-numpy.
foreach(suite IN ITEMS streams reports status centres)
  add_test(NAME checker.${suite} COMMAND /usr/bin/python3 -B -m unittest test_${suite}
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(checker.${suite} PROPERTIES ENVIRONMENT WAM=$<TARGET_FILE:wam>)
endforeach()

# One round on a small world, in network namespaces, and so on ports, of its own. It runs alone,
# since the checker holds it to the real deadlines (journal/drills-in-ci.md).
add_test(NAME checker.drill_of_one_cluster
         COMMAND sh -c [[folder=$(mktemp -d) && "$@" "$folder/record" && rm -r "$folder"]] sh
                 ${CMAKE_CURRENT_SOURCE_DIR}/run --wam $<TARGET_FILE:wam> --scenario small
                 --seed 1 --drill wipe-in-turn --seconds 60)
set_tests_properties(checker.drill_of_one_cluster PROPERTIES LABELS processes TIMEOUT 400
                     RUN_SERIAL ON SKIP_RETURN_CODE 77)

function(wam_figure_test name expected script)
  add_test(NAME ${name}
           COMMAND ${CMAKE_COMMAND} -E env PYTHONPATH=${PROJECT_SOURCE_DIR}/bench
                   python3 -B ${script} ${ARGN} --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(${name} PROPERTIES LABELS unit TIMEOUT 900 PASS_REGULAR_EXPRESSION ${expected})
endfunction()

# journal/independent-check.md
if(NOT WAM_SANITIZE AND NOT WAM_SANITIZE_THREADS)
  # 93 to 98% are promised, and 0.6.0 holds 95.4 and 92.5.
  wam_figure_test(checker.ellipses_in_heavy_multipath "in the ellipse: 9[3-8][.]"
                  ellipses.py heavy-multipath.toml --seed 12964)
  wam_figure_test(checker.ellipses_with_rough_surveys "in the ellipse: 9[3-8][.]"
                  ellipses.py rough-and-noisy.toml --seed 62014 --seconds 100)
  wam_figure_test(KnownBug.RoughSurveysOfNoisyStationsGiveEllipsesThatAreTooSmall
                  "in the ellipse: [78][0-9][.]"
                  ellipses.py rough-and-noisy.toml --seed 71005 --seconds 100)
  wam_figure_test(KnownBug.NeighboursThatStampAtRandomCanSpoilReports ": [1-9][0-9]? wrong reports"
                  wrong_reports.py neighbours-scatter.toml --seed 71102 --seeds 20)
endif()
