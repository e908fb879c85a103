pkg_check_modules(TOMLPLUSPLUS REQUIRED IMPORTED_TARGET tomlplusplus)
rwal_add_library(config PUBLIC rwal_format)
if(RWAL_SELF_CONTAINED)
  # Without the flags of its package, toml++ is header-only.
  target_include_directories(rwal_config SYSTEM PRIVATE ${TOMLPLUSPLUS_INCLUDE_DIRS})
else()
  target_link_libraries(rwal_config PRIVATE PkgConfig::TOMLPLUSPLUS)
endif()
