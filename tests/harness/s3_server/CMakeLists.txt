find_package(nlohmann_json REQUIRED)
find_package(OpenSSL 3 REQUIRED)
add_executable(rwal-s3-store main.cpp)
target_link_libraries(rwal-s3-store PRIVATE rwal_base OpenSSL::SSL nlohmann_json::nlohmann_json Threads::Threads)
