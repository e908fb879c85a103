#pragma once

#include "archive/store/object_store.h"

namespace rwal {

/// Reads the parts of an object as one sequence of bytes, without copying them.
class PartReader {
 public:
  explicit PartReader(ObjectParts parts) : parts_(parts) {}

  /// Returns at most `max_size` bytes of one part. An empty result means that the object has ended.
  std::string_view read_bytes(size_t max_size) {
    for (; current_.empty() && !parts_.empty(); parts_ = parts_.subspan(1)) current_ = parts_.front();
    const std::string_view bytes = current_.substr(0, max_size);
    current_.remove_prefix(bytes.size());
    offset_ += bytes.size();
    return bytes;
  }

  /// Fills `buffer`, unless the object ends first. Returns the number of copied bytes.
  size_t copy_bytes(std::span<char> buffer) {
    size_t size = 0;
    for (std::string_view bytes; !(bytes = read_bytes(buffer.size() - size)).empty();)
      size += bytes.copy(buffer.subspan(size).data(), bytes.size());
    return size;
  }

  /// Moves forward to `offset`, or to the end of the object.
  void skip_to(uint64_t offset) {
    while (offset_ < offset && !read_bytes(offset - offset_).empty()) {
    }
  }

  [[nodiscard]] uint64_t get_offset() const { return offset_; }

 private:
  ObjectParts parts_;  ///< Those after `current_`.
  std::string_view current_;
  uint64_t offset_ = 0;
};

}  // namespace rwal
