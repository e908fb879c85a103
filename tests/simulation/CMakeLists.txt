rwal_add_library(simulation PUBLIC rwal_node rwal_channel rwal_recovery rwal_storage rwal_volume rwal_test_support rwal_client_core)
target_include_directories(rwal_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(rwal-simulate tool/main.cpp)
target_link_libraries(rwal-simulate PRIVATE rwal_engine_simulation)

add_subdirectory(engine)
add_subdirectory(test)
