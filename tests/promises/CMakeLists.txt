add_library(rwal_promises STATIC checker.cpp history.cpp recorded_readers.cpp recorded_writers.cpp)
target_include_directories(rwal_promises PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rwal_promises PUBLIC rwal_client)

add_executable(rwal_promises_cli ${PROJECT_SOURCE_DIR}/src/cli/main.cpp tool/check_command.cpp
                                 tool/record_command.cpp tool/scan_command.cpp)
set_target_properties(rwal_promises_cli PROPERTIES OUTPUT_NAME rwal-promises)
target_compile_definitions(rwal_promises_cli PRIVATE RWAL_VERSION="${PROJECT_VERSION}" RWAL_PROGRAM="rwal-promises"
                                                     RWAL_PROGRAM_DESCRIPTION="records and checks client histories")
target_link_libraries(rwal_promises_cli PRIVATE rwal_promises rwal_cli_support)

add_subdirectory(test)
