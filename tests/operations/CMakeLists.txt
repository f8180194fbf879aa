# The operators' commands and the security of the ports, on clusters of real processes.
file(GLOB sources CONFIGURE_DEPENDS *.cc)
add_executable(operations_test ${sources})
add_dependencies(operations_test wam sabotage)
target_link_libraries(operations_test PRIVATE wam_node GTest::gmock_main)
target_compile_definitions(operations_test PRIVATE WAM_PROGRAM="$<TARGET_FILE:wam>"
                           SABOTAGE_LIBRARY="$<TARGET_FILE:sabotage>")
wam_ports(port 1000)
set_property(SOURCE workbench.cc PROPERTY COMPILE_DEFINITIONS LOWEST_PORT=${port} PORT_COUNT=1000)
set_target_properties(operations_test PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
gtest_discover_tests(operations_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                     PROPERTIES LABELS processes TIMEOUT 300)
