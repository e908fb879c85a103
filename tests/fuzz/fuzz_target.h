#pragma once

#include <string>
#include <string_view>
#include <vector>

// Each fuzz target defines these two functions.

namespace rwal {

/// Returns valid inputs from which mutation starts.
std::vector<std::string> create_seed_inputs();

/// Parses `input`, and aborts if the result violates the parser's contract.
void check_input(std::string_view input);

}  // namespace rwal
