#pragma once

#include "archive/store/object_store.h"
#include "base/bytes.h"
#include "platform/core_yield.h"

namespace rwal {

/// Reads the parts of an object as one sequence of bytes, without copying them. Each read is a step of
/// a long computation, so it may yield the core.
class PartReader {
 public:
  explicit PartReader(ObjectParts parts) : parts_(parts) {}

  /// Returns at most `max_size` bytes of one part. An empty result means that the object has ended.
  std::string_view read_bytes(size_t max_size) {
    yield_core_if_due();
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

/// Passes all bytes of `parts` to `visit`, at most `kTransferStepBytes` in each call.
template <typename Visitor>
void visit_in_steps(ObjectParts parts, const Visitor& visit) {
  PartReader reader(parts);
  for (std::string_view bytes; !(bytes = reader.read_bytes(kTransferStepBytes)).empty();) visit(bytes);
}

inline uint32_t compute_parts_crc32c(ObjectParts parts) {
  uint32_t checksum = 0;
  visit_in_steps(parts, [&](std::string_view bytes) { checksum = compute_crc32c(bytes, checksum); });
  return checksum;
}

}  // namespace rwal
