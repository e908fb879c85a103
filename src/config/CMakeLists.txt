pkg_check_modules(TOMLPLUSPLUS REQUIRED IMPORTED_TARGET tomlplusplus)
rwal_add_library(config PUBLIC rwal_format PRIVATE PkgConfig::TOMLPLUSPLUS)
