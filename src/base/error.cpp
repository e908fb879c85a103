#include "base/error.h"

#include <array>
#include <cstdio>
#include <cstdlib>

namespace rwal {

std::string_view get_error_name(ErrorCode code) {
  static constexpr auto kNames = std::to_array<std::string_view>({"invalid_argument",
                                                                  "too_large",
                                                                  "overloaded",
                                                                  "log_full",
                                                                  "unavailable",
                                                                  "writer_fenced",
                                                                  "predecessor_failed",
                                                                  "outcome_unknown",
                                                                  "expired",
                                                                  "trimmed",
                                                                  "not_found",
                                                                  "already_exists",
                                                                  "permission_denied",
                                                                  "log_mismatch",
                                                                  "corruption",
                                                                  "io_error",
                                                                  "no_space",
                                                                  "protocol_violation",
                                                                  "unsupported_version",
                                                                  "not_primary",
                                                                  "generation_closed",
                                                                  "closed"});
  static_assert(kNames.size() == static_cast<size_t>(ErrorCode::kClosed));
  const size_t index = static_cast<size_t>(code) - 1;
  return index < kNames.size() ? kNames[index] : "unrecognized_error";
}

void abort_on_assertion(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: assertion `{}` failed: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace rwal
