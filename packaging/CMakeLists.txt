# `cpack --config build/CPackConfig.cmake` writes build/rwal_<version>_<architecture>.deb.
include(GNUInstallDirs)
install(TARGETS rwal_cli)
install(FILES rwal@.service DESTINATION lib/systemd/system)
install(FILES cluster.toml monitoring/alerts.yml monitoring/dashboard.json DESTINATION ${CMAKE_INSTALL_DATADIR}/rwal)
# The documentation keeps the layout of the source tree, so that its relative links work.
install(FILES ${PROJECT_SOURCE_DIR}/README.md ${PROJECT_SOURCE_DIR}/CHANGELOG.md TYPE DOC)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/docs ${PROJECT_SOURCE_DIR}/spec TYPE DOC
        FILES_MATCHING PATTERN *.md PATTERN *.svg PATTERN *.png PATTERN *.pml)
install(FILES ${PROJECT_SOURCE_DIR}/benchmarks/README.md ${PROJECT_SOURCE_DIR}/benchmarks/faults.md
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/benchmarks)
install(FILES ${PROJECT_SOURCE_DIR}/benchmarks/peers/README.md DESTINATION ${CMAKE_INSTALL_DOCDIR}/benchmarks/peers)
install(PROGRAMS ${PROJECT_SOURCE_DIR}/scripts/verify-archive DESTINATION ${CMAKE_INSTALL_DOCDIR}/scripts)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/examples/rocksdb ${PROJECT_SOURCE_DIR}/examples/wallet
        DESTINATION ${CMAKE_INSTALL_DOCDIR}/examples)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The rwal developers")
set(CPACK_PACKAGE_DESCRIPTION "Server, command-line tool and client libraries.")
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION database)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
# The unit's ExecReload needs /bin/kill from procps.
set(CPACK_DEBIAN_PACKAGE_DEPENDS "adduser, procps")
# `rwal dev` starts etcd, and the C++ headers include tl::expected.
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "etcd-server, libexpected-dev")
# For scripts/verify-archive.
set(CPACK_DEBIAN_PACKAGE_SUGGESTS "python3-zstandard")
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_CURRENT_SOURCE_DIR}/debian/postinst
                                       ${CMAKE_CURRENT_SOURCE_DIR}/debian/prerm)
include(CPack)
