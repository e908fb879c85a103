cmake_minimum_required(VERSION 3.25)
project(rwal VERSION 0.1.0 DESCRIPTION "Replicated write-ahead log" LANGUAGES C CXX)

option(RWAL_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})

include(cmake/targets.cmake)

# Each directory depends only on directories that precede it.
foreach(directory base format config io net storage replication client metadata archive server bench cli)
  if(EXISTS ${PROJECT_SOURCE_DIR}/src/${directory}/CMakeLists.txt)
    add_subdirectory(src/${directory})
  endif()
endforeach()

if(RWAL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
