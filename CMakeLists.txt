cmake_minimum_required(VERSION 3.25)
project(rwal VERSION 0.1.0 DESCRIPTION "Replicated write-ahead log" LANGUAGES C CXX)

option(RWAL_BUILD_SERVER "Build the rwal command, not only the client library" ${PROJECT_IS_TOP_LEVEL})
option(RWAL_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})
option(RWAL_BUILD_FUZZERS "Link the fuzz targets with libFuzzer, which needs Clang" OFF)

include(cmake/targets.cmake)

# Each directory depends only on directories that precede it.
set(directories base format config net client)
if(RWAL_BUILD_SERVER)
  list(APPEND directories io storage replication metadata archive heap server bench cli)
endif()
foreach(directory ${directories})
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bindings/c)
if(RWAL_BUILD_SERVER)
  add_subdirectory(examples/wallet)
  add_subdirectory(packaging)
endif()

if(RWAL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(benchmarks)
endif()
