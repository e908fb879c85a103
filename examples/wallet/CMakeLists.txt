cmake_minimum_required(VERSION 3.25)
project(rwal_wallet LANGUAGES CXX)

if(PROJECT_IS_TOP_LEVEL)
  find_package(rwal REQUIRED)
  set(rwal_libraries rwal::rwal rwal::load)
endif()
find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(OpenSSL 3 REQUIRED)
find_package(SQLite3 REQUIRED)

add_library(rwal_wallet STATIC audit.cpp database.cpp database_files.cpp engine.cpp id_set.cpp ledger.cpp
                               log_entries.cpp protocol.cpp)
target_link_libraries(rwal_wallet PUBLIC ${rwal_libraries} fmt::fmt PRIVATE SQLite::SQLite3)

add_executable(rwal_wallet_cli bench.cpp client.cpp credentials.cpp instance.cpp load_driver.cpp main.cpp
                               network.cpp server.cpp tls.cpp workload.cpp)
set_target_properties(rwal_wallet_cli PROPERTIES OUTPUT_NAME rwal-wallet)
target_compile_definitions(rwal_wallet_cli PRIVATE RWAL_VERSION="${rwal_VERSION}")
target_link_libraries(rwal_wallet_cli PRIVATE rwal_wallet Boost::headers OpenSSL::SSL)
install(TARGETS rwal_wallet_cli)

# Uses the allocator of `rwal bench` if it is installed, because one thread allocates commit buffers and another
# frees them. Sanitizers bring their own allocator.
find_library(TCMALLOC_LIBRARY tcmalloc_minimal)
if(TCMALLOC_LIBRARY AND NOT "${CMAKE_CXX_FLAGS} ${CMAKE_CXX_FLAGS_RELEASE}" MATCHES "-fsanitize")
  target_link_libraries(rwal_wallet_cli PRIVATE ${TCMALLOC_LIBRARY})
endif()
