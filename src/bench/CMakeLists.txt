find_package(nlohmann_json REQUIRED)
rwal_add_library(bench PUBLIC rwal_client rwal_config nlohmann_json::nlohmann_json)
target_link_libraries(rwal_bench PRIVATE rwal_heap)
