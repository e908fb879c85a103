#pragma once

#include <string_view>
#include <utility>

#include "base/types.h"
#include "rwal/result.h"

namespace rwal {

template <typename... Arguments>
Error format_error(ErrorCode code, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

/// Returns a value that converts to any failed `Result`.
inline tl::unexpected<Error> make_error(Error error) { return tl::unexpected<Error>(std::move(error)); }

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return make_error(format_error(code, format, std::forward<Arguments>(arguments)...));
}

[[noreturn]] void abort_on_assertion(const char* file, int line, const char* condition,
                                     std::string_view message);

}  // namespace rwal

/// Detects a bug. Enabled in every build. The remaining arguments are a format string and its values.
#define RWAL_ASSERT(condition, ...) \
  ((condition) ? void()             \
               : ::rwal::abort_on_assertion(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)))

/// Returns the error of a failed `Result` from the enclosing function.
#define RWAL_RETURN_IF_ERROR(...)                           \
  do {                                                      \
    if (auto&& rwal_result = (__VA_ARGS__); !rwal_result) { \
      return ::rwal::make_error(rwal_result.error());       \
    }                                                       \
  } while (false)

#define RWAL_CONCATENATE_TOKENS(left, right) left##right
#define RWAL_CONCATENATE(left, right) RWAL_CONCATENATE_TOKENS(left, right)

/// Moves the value of a `Result` into `declaration`, or returns its error from the enclosing function.
#define RWAL_ASSIGN_OR_RETURN(declaration, ...)                   \
  auto RWAL_CONCATENATE(rwal_result_, __LINE__) = (__VA_ARGS__);  \
  RWAL_RETURN_IF_ERROR(RWAL_CONCATENATE(rwal_result_, __LINE__)); \
  declaration = std::move(*RWAL_CONCATENATE(rwal_result_, __LINE__))
