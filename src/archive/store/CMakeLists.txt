find_package(CURL 7.88 REQUIRED)
find_package(pugixml REQUIRED)
rwal_add_library(archive_store PUBLIC rwal_format PRIVATE rwal_net CURL::libcurl OpenSSL::Crypto pugixml::pugixml)
