# Each NAME_fuzz.cc here is a target: see fuzz_target.h. An ordinary build makes it a seeded test.
# scripts/fuzz builds it with libFuzzer instead.
option(WAM_LIBFUZZER "Link the fuzz targets with libFuzzer" OFF)

add_library(fuzz_driver OBJECT $<IF:$<BOOL:${WAM_LIBFUZZER}>,libfuzzer_driver.cc,seeded_driver.cc>)
target_link_libraries(fuzz_driver PUBLIC wam_cluster wam_station wam_feed)

file(GLOB sources CONFIGURE_DEPENDS *_fuzz.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fuzz_driver)
  if(WAM_LIBFUZZER)
    target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  else()
    add_test(NAME Fuzz.${name} COMMAND ${name})
    set_tests_properties(Fuzz.${name} PROPERTIES LABELS unit TIMEOUT 600)
  endif()
endforeach()
