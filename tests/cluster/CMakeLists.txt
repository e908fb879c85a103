# rwal-next is the program that create_next_release.py describes. It compiles only the sources that use an
# edited definition. Their objects precede the libraries, so the linker omits those of the current release.
set(overlay_directory ${CMAKE_CURRENT_BINARY_DIR}/next_release)
set(edited_files format/format_version.h format/tagged_codec.h format/control_record.h format/record_schema.h
                 replica/service/sequencer.cpp)
list(TRANSFORM edited_files PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE original_files)
list(TRANSFORM edited_files PREPEND ${overlay_directory}/)
add_custom_command(
  OUTPUT ${edited_files}
  COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/create_next_release.py ${PROJECT_SOURCE_DIR}/src ${overlay_directory}
  DEPENDS create_next_release.py ${original_files})

add_executable(rwal-next EXCLUDE_FROM_ALL ${edited_files} $<TARGET_OBJECTS:rwal_cli>)
add_dependencies(rwal-next rwal_cli)
set_target_properties(rwal-next PROPERTIES UNITY_BUILD_MODE GROUP EXPORT_COMPILE_COMMANDS OFF)
target_include_directories(rwal-next BEFORE PRIVATE ${overlay_directory})
target_compile_options(rwal-next PRIVATE -O0 -g0)
target_link_libraries(rwal-next PRIVATE rwal_cli_support)

file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/src/*.cpp)
list(REMOVE_ITEM sources ${original_files})
foreach(source ${sources})
  file(STRINGS ${source} matches LIMIT_COUNT 1 REGEX
       "ControlRecord|(append|apply|attach|control)_record\\(|find_last_record|encode_tagged|TaggedEncoder|kMaxFormatVersion")
  if(matches)
    target_sources(rwal-next PRIVATE ${source})
    cmake_path(GET source PARENT_PATH directory)
    cmake_path(RELATIVE_PATH directory BASE_DIRECTORY ${PROJECT_SOURCE_DIR})
    string(MAKE_C_IDENTIFIER ${directory} group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endif()
endforeach()

# These tests need a cluster, so test_engine_host.py runs them, and ctest does not.
add_executable(engine_host_test engine_calls_test.cpp engine_discovery_test.cpp engine_host_test.cpp
                                engine_lease_test.cpp engine_ownership_test.cpp
                                engine_restart_test.cpp engine_state_test.cpp)
target_include_directories(engine_host_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(engine_host_test PRIVATE rwal_engine GTest::gmock GTest::gtest_main)

add_executable(cluster_client_test cluster_client_test.cpp)
target_link_libraries(cluster_client_test PRIVATE rwal_shared GTest::gmock GTest::gtest_main)

add_executable(rwal-interrupted-caller interrupted_caller.cpp)
target_include_directories(rwal-interrupted-caller PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(rwal-interrupted-caller PRIVATE rwal_shared rwal_base GTest::gtest)
