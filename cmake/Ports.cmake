# wam_ports(VARIABLE [COUNT]) sets VARIABLE to the first of COUNT ports, 200 by default, that no
# other test has. All lie below 32768, where the kernel's choices for outgoing connections begin.
set(WAM_TEST_PORT 21000 CACHE STRING "The first of the ports for tests of real processes")
set_property(GLOBAL PROPERTY wam_next_port ${WAM_TEST_PORT})

function(wam_ports variable)
  set(count 200)
  if(ARGC GREATER 1)
    set(count ${ARGV1})
  endif()
  get_property(first GLOBAL PROPERTY wam_next_port)
  math(EXPR next "${first} + ${count}")
  if(next GREATER 32768)
    message(FATAL_ERROR "The tests need more ports: lower WAM_TEST_PORT.")
  endif()
  set_property(GLOBAL PROPERTY wam_next_port ${next})
  set(${variable} ${first} PARENT_SCOPE)
endfunction()
