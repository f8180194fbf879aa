# The programs that `scripts/test --quick` needs. Their tests have the label "quick".
add_custom_target(quick)

# wam_tests(NAME [QUICK] SOURCES file... USES library...) builds one GoogleTest program.
function(wam_tests name)
  cmake_parse_arguments(arg QUICK "" "SOURCES;USES" ${ARGN})
  set(label unit)
  if(arg_QUICK)
    set(label quick)
    add_dependencies(quick ${name})
  endif()
  add_executable(${name} ${arg_SOURCES})
  target_link_libraries(${name} PRIVATE ${arg_USES} GTest::gmock_main rapidcheck)
  target_compile_definitions(${name} PRIVATE WAM_SOURCE_DIR="${PROJECT_SOURCE_DIR}")
  # Under ctest, property tests repeat exactly. Run directly, they draw a new seed each time.
  gtest_discover_tests(${name} DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES LABELS ${label} TIMEOUT 1800 ENVIRONMENT RC_PARAMS=seed=1)
  set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES
               ${PROJECT_SOURCE_DIR}/cmake/LongTests.cmake)
endfunction()

# wam_layer(NAME [ON layer...] [USES library...]) makes the library wam_NAME from src/NAME, and
# the program NAME_test from the *_test.cc files there.
#
# The compiler is shown a folder of links to this layer and those below it, and never src/ itself,
# so an include that points upwards does not compile. CheckIncludes.cmake closes the ways round.
function(wam_layer name)
  cmake_parse_arguments(arg "" "" "ON;USES" ${ARGN})
  set(folder ${PROJECT_SOURCE_DIR}/src/${name})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc ${folder}/*.h)
  set(tests ${sources})
  list(FILTER tests INCLUDE REGEX "_test\\.cc$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cc$")

  set(view ${PROJECT_BINARY_DIR}/layers/${name}/src)
  file(MAKE_DIRECTORY ${view})
  file(CREATE_LINK ${folder} ${view}/${name} SYMBOLIC)

  set(allowed ${name})
  foreach(lower IN LISTS arg_ON)
    list(APPEND allowed ${wam_${lower}_allowed})
  endforeach()
  list(JOIN allowed "|" allowed)
  set(wam_${name}_allowed ${allowed} PARENT_SCOPE)
  set(checker ${PROJECT_SOURCE_DIR}/cmake/CheckIncludes.cmake)
  set(checked ${PROJECT_BINARY_DIR}/layers/${name}/checked)
  add_custom_command(OUTPUT ${checked} DEPENDS ${checker} ${sources} ${tests} VERBATIM
    COMMAND ${CMAKE_COMMAND} -DFOLDER=${folder} -DALLOWED=${allowed} -P ${checker}
    COMMAND ${CMAKE_COMMAND} -E touch ${checked}
    COMMENT "Checking what ${name} includes")

  list(TRANSFORM arg_ON PREPEND wam_)
  add_library(wam_${name} STATIC ${sources} ${checked})
  set_target_properties(wam_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(wam_${name} PUBLIC ${view})
  target_link_libraries(wam_${name} PUBLIC ${arg_ON} ${arg_USES})
  if(WAM_TESTS AND tests)
    wam_tests(${name}_test QUICK SOURCES ${tests} USES wam_${name})
  endif()
endfunction()
