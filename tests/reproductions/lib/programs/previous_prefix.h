#pragma once

#include <cstdlib>

/// Sets `previous_commit_prefix` from the environment variable PREVIOUS_PREFIX, if the library has that
/// option.
void load_previous_prefix(auto& options) {
  if constexpr (requires { options.previous_commit_prefix; }) {
    if (const char* prefix = std::getenv("PREVIOUS_PREFIX")) options.previous_commit_prefix = prefix;
  }
}
