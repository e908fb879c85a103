find_package(CURL REQUIRED)
find_package(nlohmann_json REQUIRED)
rwal_add_library(metadata PUBLIC rwal_config PRIVATE rwal_net rwal_placement CURL::libcurl nlohmann_json::nlohmann_json)
