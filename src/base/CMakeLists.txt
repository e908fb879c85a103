find_package(fmt REQUIRED)
find_package(tl-expected REQUIRED)
pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
rwal_add_library(base PUBLIC fmt::fmt tl::expected Threads::Threads PRIVATE PkgConfig::ISAL)
