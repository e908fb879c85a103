add_executable(rwal-write-recorder write_recorder.cpp)
target_link_libraries(rwal-write-recorder PRIVATE rwal_client isal)
