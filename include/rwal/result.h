#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tl/expected.hpp>

namespace rwal {

/// The numeric values are part of the wire format and of the C API.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kTooLarge = 2,           ///< A size or count exceeds its limit.
  kOverloaded = 3,         ///< No queue space became available in time.
  kLogFull = 4,            ///< The log is at `log_budget`. The message names what holds it.
  kUnavailable = 5,        ///< No node could serve the call in time.
  kWriterFenced = 6,       ///< Another writer has opened this writer's name.
  kPredecessorFailed = 7,  ///< An earlier commit of this named writer was not confirmed.
  kOutcomeUnknown = 8,     ///< The timeout expired after sending; the operation may still take effect.
  kExpired = 9,            ///< The log no longer holds the state of this commit's writer.
  kTrimmed = 10,           ///< The lsn is no longer retained.
  kNotFound = 11,
  kAlreadyExists = 12,
  kPermissionDenied = 13,
  kLogMismatch = 14,  ///< A node, client, data directory or archive belongs to another `log_id`.
  kCorruption = 15,
  kIoError = 16,
  kNoSpace = 17,  ///< The file system is full.
  kProtocolViolation = 18,
  kUnsupportedVersion = 19,
  kNotPrimary = 20,
  kGenerationClosed = 21,  ///< The writer's generation ended before this commit.
  kClosed = 22,            ///< The client, writer or reader was closed.
};

/// Returns the snake_case name of `code`, for example "log_full".
std::string_view get_error_name(ErrorCode code);

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;
};

/// A value, or the error that prevented it.
template <typename Value>
class [[nodiscard]] Result : public tl::expected<Value, Error> {
 public:
  using tl::expected<Value, Error>::expected;
};

}  // namespace rwal
