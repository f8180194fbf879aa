# `check-install clone` compiles everything again, so it is run by hand.
if(NOT WAM_SANITIZE)
  wam_ports(port)
  add_test(NAME Packaging.TheDebianPackagesRunTheMainJob
           COMMAND ${CMAKE_COMMAND} -E env BASE_PORT=${port}
                   ${CMAKE_CURRENT_SOURCE_DIR}/check-install deb ${PROJECT_BINARY_DIR})
  set_tests_properties(Packaging.TheDebianPackagesRunTheMainJob PROPERTIES LABELS processes
                                                                           TIMEOUT 300)
endif()

add_test(NAME Packaging.TheUnitUncoversASpoolThatADiskHides
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check-uncover-spool)
set_tests_properties(Packaging.TheUnitUncoversASpoolThatADiskHides PROPERTIES SKIP_RETURN_CODE 77)
