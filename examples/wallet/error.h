#pragma once

#include <fmt/format.h>
#include <rwal/result_macros.h>

#include <cstdio>
#include <tuple>

namespace rwal::wallet {

/// Returns a value that converts to any failed `Result`.
template <typename... Arguments>
tl::unexpected<Error> format_failure(ErrorCode code, fmt::format_string<Arguments...> format,
                                     Arguments&&... arguments) {
  return make_error({code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

/// Writes to standard error. Unlike `fmt::print`, it does not throw if that fails.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  std::ignore = std::fputs(fmt::format(format, std::forward<Arguments>(arguments)...).c_str(), stderr);
}

}  // namespace rwal::wallet
