# With no limit on the silence, since the machine may be busy. The simulation has the limits.
foreach(name restart-beside-dead retire-and-kill restart-in-turn restart-without-sockets lose-zone
             retire-and-lose-disk)
  wam_ports(port)
  add_test(NAME Voters.${name}
           COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run --wam $<TARGET_FILE:wam> --judge $<TARGET_FILE:wam>
                   --correctness-only --base-port ${port} ${name})
  set_tests_properties(Voters.${name} PROPERTIES LABELS processes TIMEOUT 400)
endforeach()

add_executable(make_history EXCLUDE_FROM_ALL make_history.cc)
target_link_libraries(make_history PRIVATE wam_node)
