rwal_add_library(archive_upload PUBLIC rwal_archive_read PRIVATE OpenSSL::Crypto)
