#pragma once

#include <optional>
#include <string>

#include "base/error.h"

namespace rwal {

/// Splits a file descriptor's bytes into lines with bounded memory. Skips blank lines and a UTF-8 BOM.
class LineReader {
 public:
  LineReader(int descriptor, size_t max_line_bytes)
      : descriptor_(descriptor), max_line_bytes_(max_line_bytes) {}

  /// Returns the next line, valid until the next call, or nothing at the end of the input.
  /// Fails once `is_interrupted` is true. A line longer than `max_line_bytes` is truncated to `max_line_bytes
  /// + 1`.
  Result<std::optional<std::string_view>> read_line();
  /// Of the last returned line, from 1.
  [[nodiscard]] uint64_t get_line_number() const { return line_number_; }

 private:
  Result<void> read_through_newline();

  int descriptor_;
  size_t max_line_bytes_;
  std::string buffer_ = std::string(64 * kKiB, '\0');
  std::string_view unread_bytes_;
  std::string line_;
  uint64_t line_number_ = 0;
  bool is_at_end_ = false;
};

}  // namespace rwal
