pkg_check_modules(ROCKSDB REQUIRED IMPORTED_TARGET rocksdb)
rwal_add_test(rocksdb rwal_base ${ROCKSDB_LINK_LIBRARIES})
target_include_directories(rocksdb_test PRIVATE ${PROJECT_SOURCE_DIR}/examples/rocksdb)
