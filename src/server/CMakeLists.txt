find_package(prometheus-cpp REQUIRED)
find_package(spdlog REQUIRED)
rwal_add_library(server PUBLIC rwal_config rwal_net rwal_node
                 PRIVATE rwal_archive_upload rwal_metadata rwal_volume prometheus-cpp::core spdlog::spdlog)
target_link_libraries(rwal_server PRIVATE rwal_heap rwal_recovery_operations)
