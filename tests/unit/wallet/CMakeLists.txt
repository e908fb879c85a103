find_package(SQLite3 REQUIRED)
rwal_add_test(wallet rwal_wallet SQLite::SQLite3)
