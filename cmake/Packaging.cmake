# `cmake --install`, and three Debian packages from `cpack`: wam has the program; wam-node adds the
# node's unit, and brings in etcd; wam-station is the agent alone, in place of wam.
include(GNUInstallDirs)

install(TARGETS wam COMPONENT program)
# As in the repository, so that their links hold.
install(DIRECTORY docs journal TYPE DOC COMPONENT program)
install(FILES README.md CHANGELOG.md TYPE DOC COMPONENT program)
install(DIRECTORY packaging/alerts DESTINATION ${CMAKE_INSTALL_DATADIR}/wam COMPONENT program)
install(PROGRAMS packaging/uncover-spool DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/wam
        COMPONENT program)
install(FILES packaging/copyright TYPE DOC COMPONENT program)

set(completion ${PROJECT_BINARY_DIR}/packaging/wam)
install(CODE "
  file(MAKE_DIRECTORY \"${PROJECT_BINARY_DIR}/packaging\")
  execute_process(COMMAND \"$<TARGET_FILE:wam>\" completion bash OUTPUT_FILE \"${completion}\"
                  COMMAND_ERROR_IS_FATAL ANY)" COMPONENT program)
install(FILES ${completion} DESTINATION ${CMAKE_INSTALL_DATADIR}/bash-completion/completions
        COMPONENT program)

# A unit names the program by its full path, which is known only when it is installed.
# Further arguments go to install().
function(wam_unit name component command)
  set(folder ${PROJECT_SOURCE_DIR}/packaging/systemd)
  set(unit ${PROJECT_BINARY_DIR}/packaging/${component}/wam-${name}@.service)
  install(CODE "
    set(wam_command \"${CMAKE_INSTALL_BINDIR}/${command}\")
    set(docs \"${CMAKE_INSTALL_DOCDIR}/docs\")
    set(helpers \"${CMAKE_INSTALL_LIBEXECDIR}/wam\")
    set(prefix \"\${CMAKE_INSTALL_PREFIX}\")
    cmake_path(ABSOLUTE_PATH prefix)
    cmake_path(ABSOLUTE_PATH wam_command BASE_DIRECTORY \"\${prefix}\")
    cmake_path(ABSOLUTE_PATH docs BASE_DIRECTORY \"\${prefix}\")
    cmake_path(ABSOLUTE_PATH helpers BASE_DIRECTORY \"\${prefix}\")
    file(READ \"${folder}/common.conf\" common)
    configure_file(\"${folder}/wam-${name}@.service.in\" \"${unit}\" @ONLY)"
    COMPONENT ${component} ${ARGN})
  install(FILES ${unit} DESTINATION lib/systemd/system COMPONENT ${component} ${ARGN})
endfunction()

wam_unit(station program "wam station")
wam_unit(feed program "wam feed")
wam_unit(node node "wam node")
wam_unit(archive node "wam archive")
install(FILES packaging/systemd/wam-archive@.timer DESTINATION lib/systemd/system COMPONENT node)
install(FILES packaging/systemd/wam.sysusers DESTINATION lib/sysusers.d RENAME wam.conf
        COMPONENT program)
# Only in the package, which is what brings that etcd in.
install(FILES packaging/systemd/etcd-off.conf DESTINATION lib/systemd/system/etcd.service.d
        RENAME wam.conf COMPONENT etcd EXCLUDE_FROM_ALL)

set(agent COMPONENT agent EXCLUDE_FROM_ALL)
install(TARGETS wam-station ${agent})
install(PROGRAMS packaging/uncover-spool DESTINATION ${CMAKE_INSTALL_LIBEXECDIR}/wam ${agent})
install(FILES packaging/systemd/wam.sysusers DESTINATION lib/sysusers.d RENAME wam.conf ${agent})
install(FILES docs/operations.md docs/receivers.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/docs ${agent})
install(FILES packaging/copyright DESTINATION ${CMAKE_INSTALL_DATADIR}/doc/wam-station ${agent})
wam_unit(station agent wam-station EXCLUDE_FROM_ALL)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "wam maintainers")
set(CPACK_STRIP_FILES ON)
# Installs as if to /usr, so that the units name /usr/bin/wam.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_COMPONENTS_ALL program node etcd agent)
set(CPACK_COMPONENT_NODE_GROUP voter)
set(CPACK_COMPONENT_ETCD_GROUP voter)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_CONTROL_STRICT_PERMISSION ON)

set(CPACK_DEBIAN_PROGRAM_PACKAGE_NAME wam)
set(CPACK_DEBIAN_PROGRAM_DESCRIPTION "The program, and the units for a station and a feed.")
set(CPACK_DEBIAN_PROGRAM_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_RECOMMENDS proj-data)
set(CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/wam/postinst
                                               ${PROJECT_SOURCE_DIR}/packaging/wam/prerm)

set(CPACK_DEBIAN_AGENT_PACKAGE_NAME wam-station)
set(CPACK_DEBIAN_AGENT_DESCRIPTION "The agent that runs beside a receiver, and its unit.")
set(CPACK_DEBIAN_AGENT_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_AGENT_PACKAGE_DEPENDS adduser)
set(CPACK_DEBIAN_AGENT_PACKAGE_CONFLICTS wam)
set(CPACK_DEBIAN_AGENT_PACKAGE_CONTROL_EXTRA ${CPACK_DEBIAN_PROGRAM_PACKAGE_CONTROL_EXTRA})

set(CPACK_DEBIAN_VOTER_PACKAGE_NAME wam-node)
set(CPACK_DEBIAN_VOTER_DESCRIPTION "The unit for a node, and the etcd that it runs.")
set(CPACK_DEBIAN_VOTER_PACKAGE_ARCHITECTURE all)
set(CPACK_DEBIAN_VOTER_PACKAGE_DEPENDS "wam (= ${PROJECT_VERSION}), etcd-server (>= 3.4.16)")
set(CPACK_DEBIAN_VOTER_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/packaging/wam-node/preinst)
include(CPack)
