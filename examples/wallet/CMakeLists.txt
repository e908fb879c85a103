find_package(SQLite3 REQUIRED)

add_library(rwal_wallet STATIC audit.cpp checkpointer.cpp database.cpp engine.cpp ledger.cpp log_entries.cpp)
target_include_directories(rwal_wallet PUBLIC ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(rwal_wallet PUBLIC rwal_client PRIVATE SQLite::SQLite3)

add_executable(rwal_wallet_cli ${PROJECT_SOURCE_DIR}/src/cli/main.cpp audit_command.cpp load_command.cpp
                               load_driver.cpp seed_command.cpp)
set_target_properties(rwal_wallet_cli PROPERTIES OUTPUT_NAME rwal-wallet)
target_compile_definitions(rwal_wallet_cli PRIVATE RWAL_VERSION="${PROJECT_VERSION}" RWAL_PROGRAM="rwal-wallet"
                                                   RWAL_PROGRAM_DESCRIPTION="an example wallet engine on rwal")
target_link_libraries(rwal_wallet_cli PRIVATE rwal_wallet rwal_cli_support)
