set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# A unity build compiles all sources of a target as one translation unit (journal/ci-time.md), so the names in their
# anonymous namespaces must differ.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 0)
# FetchContent and pip need no incremental build.
if(NOT PROJECT_IS_TOP_LEVEL AND NOT DEFINED CMAKE_UNITY_BUILD)
  set(CMAKE_UNITY_BUILD ON)
endif()
# In a unity build GCC treats each source as a header, where a member's type must not be in an anonymous namespace.
add_compile_options($<$<COMPILE_LANG_AND_ID:CXX,GNU>:-Wno-subobject-linkage>)
# GCC 12 reports -Wmaybe-uninitialized for correct uses of std::variant and std::optional.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -fno-semantic-interposition)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)

# Defines the static library rwal_<name> from the sources of the current directory.
# The remaining arguments are passed to target_link_libraries.
function(rwal_add_library name)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp)
  add_library(rwal_${name} STATIC ${sources})
  target_include_directories(rwal_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include ${PROJECT_SOURCE_DIR}/src
                                                 ${PROJECT_SOURCE_DIR}/tools)
  target_link_libraries(rwal_${name} ${ARGN})
endfunction()

# Defines `target`, the executable `program`. The remaining arguments are the sources of its subcommands.
function(rwal_add_program target program description)
  add_executable(${target} ${PROJECT_SOURCE_DIR}/tools/cli/main.cpp ${ARGN})
  set_target_properties(${target} PROPERTIES OUTPUT_NAME ${program})
  target_compile_definitions(${target} PRIVATE RWAL_VERSION="${PROJECT_VERSION}" RWAL_PROGRAM="${program}"
                                               RWAL_PROGRAM_DESCRIPTION="${description}")
  target_link_libraries(${target} PRIVATE rwal_cli_support)
endfunction()
