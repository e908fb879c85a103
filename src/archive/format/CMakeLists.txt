pkg_check_modules(ZSTD REQUIRED IMPORTED_TARGET libzstd)
rwal_add_library(archive_format PUBLIC rwal_archive_store PRIVATE OpenSSL::Crypto PkgConfig::ZSTD)
