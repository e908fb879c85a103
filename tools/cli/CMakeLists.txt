find_package(simdjson REQUIRED)
set(CMAKE_UNITY_BUILD ON)

# Commands register themselves, so the linker would drop them from a static library.
file(GLOB command_sources CONFIGURE_DEPENDS *_command.cpp)
file(GLOB support_sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM support_sources ${CMAKE_CURRENT_SOURCE_DIR}/main.cpp ${command_sources})

add_library(rwal_cli_support STATIC ${support_sources})
target_link_libraries(rwal_cli_support PRIVATE simdjson::simdjson)
foreach(library bench client config dev_cluster metadata net recovery_operations server volume)
  target_link_libraries(rwal_cli_support PUBLIC rwal_${library})
endforeach()

rwal_add_program(rwal_cli rwal "a replicated write-ahead log" ${command_sources})
