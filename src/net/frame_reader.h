#pragma once

#include <optional>
#include <span>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace rwal {

/// Checks the preamble of a byte stream and splits the rest into frames. Unless the process has an arena,
/// each body gets its own allocation, so a retained commit keeps no other frame in memory.
class FrameReader {
 public:
  /// Returns the buffer for the next read: the missing part of a large frame, or else `scratch`.
  [[nodiscard]] std::span<char> select_buffer(std::span<char> scratch) const;
  /// Consumes `input` through the end of the next frame and returns its body. Returns no body once `input` is
  /// empty. Bytes that were read into the result of `select_buffer` are not copied again.
  Result<std::optional<SharedBytes>> consume_frame(std::string_view& input, size_t max_frame_bytes);
  /// Returns the body of the next frame if that is valid, and wholly at the start of `input`. The caller may
  /// then skip the frame instead of calling `consume_frame`. Otherwise the result is empty.
  [[nodiscard]] std::string_view peek_body(std::string_view input, size_t max_frame_bytes) const;
  /// Returns the size of the allocation for the incomplete frame, or 0.
  [[nodiscard]] size_t get_partial_frame_bytes() const { return body_.size(); }
  /// These two describe the incomplete frame.
  [[nodiscard]] size_t get_received_bytes() const { return body_size_ - missing_.size(); }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  [[nodiscard]] bool has_preamble() const { return protocol_version_ != 0; }
  /// Returns zero before the preamble.
  [[nodiscard]] uint16_t get_protocol_version() const { return protocol_version_; }

 private:
  /// Moves bytes from `input` to `header_`, and returns true once that has `size` bytes.
  bool fill_header(std::string_view& input, size_t size);
  Result<void> consume_preamble(std::string_view& input);

  uint16_t protocol_version_ = 0;
  std::string header_;
  SharedBytes body_;  ///< Empty between frames.
  size_t body_size_ = 0;
  TimePoint start_time_;
  std::span<char> missing_;  ///< The suffix of `body_` that has not arrived.
};

}  // namespace rwal
