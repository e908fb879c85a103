# Every build compiles the targets. Only the `fuzz` preset links them.
add_library(fuzz_driver OBJECT fuzz_driver.cpp)
add_custom_target(fuzzers)

# Defines the executable <name>_fuzzer. The remaining arguments are the libraries under test.
function(rwal_add_fuzzer name)
  add_library(${name}_fuzz_target OBJECT ${name}_fuzzer.cpp)
  target_link_libraries(${name}_fuzz_target PUBLIC ${ARGN} rwal_test_support)
  if(RWAL_BUILD_FUZZERS)
    add_executable(${name}_fuzzer)
    add_dependencies(fuzzers ${name}_fuzzer)
    target_link_libraries(${name}_fuzzer PRIVATE fuzz_driver ${name}_fuzz_target)
    target_link_options(${name}_fuzzer PRIVATE -fsanitize=fuzzer LINKER:--wrap=crc32_iscsi)
  endif()
endfunction()

rwal_add_fuzzer(archive rwal_archive_audit rwal_archive_upload)
rwal_add_fuzzer(input_line rwal_cli_support)
rwal_add_fuzzer(node rwal_net rwal_simulation)
rwal_add_fuzzer(segment rwal_storage)
rwal_add_fuzzer(time rwal_base)
rwal_add_fuzzer(wire rwal_net)
