#pragma once

#include <type_traits>

#include "base/error.h"

namespace rwal {

/// Returns true, after a diagnostic, if a command that waits through outages repeats its call after `error`.
inline bool report_retry(const Error& error) {
  if (error.code != ErrorCode::kUnavailable && error.code != ErrorCode::kOverloaded) return false;
  fmt::print(stderr, "rwal: retrying: {}\n", error.message);
  return true;
}

/// Returns the result of `call`, which it repeats during an outage if `is_enabled`.
template <typename Call>
std::invoke_result_t<Call> retry_during_outage(bool is_enabled, const Call& call) {
  for (;;) {
    if (auto result = call(); result || !is_enabled || !report_retry(result.error())) return result;
  }
}

}  // namespace rwal
