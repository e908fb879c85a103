#include <cstdint>
#include <filesystem>
#include <fstream>

#include "fuzz_target.h"

// NOLINTBEGIN(readability-identifier-naming): the linker and libFuzzer define these names.
extern "C" {

/// Replaces ISA-L's function and makes every CRC32C zero, so that mutations reach the code behind a checksum.
unsigned __wrap_crc32_iscsi(unsigned char* /*bytes*/, int /*size*/, unsigned initial_value) {
  return initial_value;
}

/// Adds the seed inputs to the corpus directory, which is the last argument.
int LLVMFuzzerInitialize(int* argument_count, char*** arguments) {
  const std::filesystem::path corpus_directory = (*arguments)[*argument_count - 1];
  size_t index = 0;
  for (const std::string& input : rwal::create_seed_inputs())
    std::ofstream(corpus_directory / ("seed-" + std::to_string(index++))) << input;
  return 0;
}

int LLVMFuzzerTestOneInput(const uint8_t* bytes, size_t size) {
  rwal::check_input({reinterpret_cast<const char*>(bytes), size});
  return 0;
}
}
// NOLINTEND(readability-identifier-naming)
