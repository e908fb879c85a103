pkg_check_modules(ISAL REQUIRED IMPORTED_TARGET libisal)
add_library(rwal_promises STATIC checker.cpp history.cpp recorded_readers.cpp recorded_writers.cpp)
target_include_directories(rwal_promises PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rwal_promises PUBLIC rwal_client PRIVATE PkgConfig::ISAL)

rwal_add_program(rwal_promises_cli rwal-promises "records and checks client histories"
                 tool/check_command.cpp tool/record_command.cpp tool/scan_command.cpp)
target_link_libraries(rwal_promises_cli PRIVATE rwal_promises)

add_executable(rwal-native-client tool/native_client.cpp)
target_link_libraries(rwal-native-client PRIVATE rwal::rwal)

add_executable(rwal-balance-engine tool/balance_engine.cpp)
target_link_libraries(rwal-balance-engine PRIVATE rwal::rwal)

add_subdirectory(s3_server)
add_subdirectory(support)
