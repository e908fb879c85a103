pkg_check_modules(URING REQUIRED IMPORTED_TARGET liburing>=2.2)
rwal_add_library(io PUBLIC rwal_format PRIVATE PkgConfig::URING)
