find_package(GTest REQUIRED)
find_library(RAPIDCHECK_LIBRARY rapidcheck REQUIRED)
include(GoogleTest)
add_custom_target(unit_tests)
set(CMAKE_UNITY_BUILD ON)
include_directories(harness)

# Defines the GoogleTest executable <name>_test from the sources of the current directory.
# The remaining arguments are the libraries under test.
function(rwal_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_executable(${name}_test ${sources})
  add_dependencies(unit_tests ${name}_test)
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main ${RAPIDCHECK_LIBRARY})
  # Only these tests run long enough to repay the time of the optimizer.
  if(NOT name MATCHES "^(archive|simulation|storage|volume)$")
    target_compile_options(${name}_test PRIVATE -O0)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST PROPERTIES ENVIRONMENT "RC_PARAMS=seed=1")
endfunction()

file(GLOB test_lists CONFIGURE_DEPENDS */CMakeLists.txt unit/*/CMakeLists.txt)
foreach(test_list ${test_lists})
  cmake_path(GET test_list PARENT_PATH test_directory)
  add_subdirectory(${test_directory})
endforeach()
