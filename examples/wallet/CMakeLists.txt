find_package(SQLite3 REQUIRED)

add_library(rwal_wallet STATIC audit.cpp checkpointer.cpp database.cpp engine.cpp ledger.cpp log_entries.cpp)
target_include_directories(rwal_wallet PUBLIC ${PROJECT_SOURCE_DIR}/examples)
target_link_libraries(rwal_wallet PUBLIC rwal_client PRIVATE SQLite::SQLite3)

rwal_add_program(rwal_wallet_cli rwal-wallet "an example wallet engine on rwal"
                 audit_command.cpp load_command.cpp load_driver.cpp seed_command.cpp)
target_link_libraries(rwal_wallet_cli PRIVATE rwal_wallet)
