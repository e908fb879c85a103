# Each example is a CMake project of its own. Built here, it links the client statically.
# tests/cluster/test_installed_examples.py compiles each source alone.
set(CMAKE_UNITY_BUILD ON)
set(rwal_libraries rwal_engine rwal_load)
add_subdirectory(wallet)
if(RWAL_BUILD_TESTS)
  add_subdirectory(rocksdb)
endif()
