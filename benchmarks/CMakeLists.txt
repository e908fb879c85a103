add_executable(compare-apis compare_apis.cpp)
target_link_libraries(compare-apis PRIVATE rwal::rwal)
