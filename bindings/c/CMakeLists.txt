# librwal: the C and C++ client APIs in one shared library.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)
find_package(tl-expected REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
# The Java binding links the same objects.
add_library(rwal_c_api OBJECT ${sources})
target_link_libraries(rwal_c_api PUBLIC rwal_engine)
add_library(rwal_shared SHARED $<TARGET_OBJECTS:rwal_c_api>)
add_library(rwal::rwal ALIAS rwal_shared)
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(rwal_shared PROPERTIES
  OUTPUT_NAME rwal EXPORT_NAME rwal VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}
  LINK_DEPENDS ${version_script})
target_compile_features(rwal_shared INTERFACE cxx_std_20)
target_include_directories(rwal_shared PUBLIC
  $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include> $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
target_link_libraries(rwal_shared PUBLIC tl::expected PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,rwal_engine>)
set_target_properties(rwal_shared PROPERTIES
  LINK_LIBRARY_OVERRIDE_rwal_client WHOLE_ARCHIVE LINK_LIBRARY_OVERRIDE_rwal_client_core WHOLE_ARCHIVE)
target_link_options(rwal_shared PRIVATE LINKER:--version-script=${version_script})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/rwal)
install(TARGETS rwal_shared EXPORT rwal-targets COMPONENT client)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/rwal TYPE INCLUDE COMPONENT client)
install(EXPORT rwal-targets NAMESPACE rwal:: DESTINATION ${package_directory} COMPONENT client)
write_basic_package_version_file(rwal-config-version.cmake COMPATIBILITY SameMinorVersion)
install(FILES rwal-config.cmake ${CMAKE_CURRENT_BINARY_DIR}/rwal-config-version.cmake
  DESTINATION ${package_directory} COMPONENT client)

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(rwal.pc.in rwal.pc @ONLY)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/rwal.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT client)
# With this directory in PKG_CONFIG_PATH, cgo uses the build tree.
configure_file(rwal-uninstalled.pc.in rwal-uninstalled.pc @ONLY)

# The Go module is source code, which cgo links with this library.
install(DIRECTORY ../go/ DESTINATION ${CMAKE_INSTALL_DATADIR}/rwal/go COMPONENT client
        PATTERN internal EXCLUDE PATTERN *_test.go EXCLUDE)
