find_package(simdjson REQUIRED)

# Commands register themselves, so the linker would drop them from a static library.
file(GLOB program_sources CONFIGURE_DEPENDS main.cpp *_command.cpp)
file(GLOB support_sources CONFIGURE_DEPENDS *.cpp)
list(REMOVE_ITEM support_sources ${program_sources})

add_library(rwal_cli_support STATIC ${support_sources})
target_link_libraries(rwal_cli_support PRIVATE simdjson::simdjson)
foreach(library config format io net storage replication client metadata archive server bench)
  target_link_libraries(rwal_cli_support PUBLIC rwal_${library})
endforeach()

add_executable(rwal_cli ${program_sources})
set_target_properties(rwal_cli PROPERTIES OUTPUT_NAME rwal)
target_compile_definitions(rwal_cli PRIVATE RWAL_VERSION="${PROJECT_VERSION}" RWAL_PROGRAM="rwal"
                                            RWAL_PROGRAM_DESCRIPTION="a replicated write-ahead log")
target_link_libraries(rwal_cli PRIVATE rwal_cli_support)
