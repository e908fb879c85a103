#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>

namespace rwal {

/// An immutable byte range that shares ownership of its buffer. Copies and slices copy no bytes.
class SharedBytes {
 public:
  SharedBytes() = default;
  /// `owner` keeps the memory of `view` alive.
  SharedBytes(std::shared_ptr<const void> owner, std::string_view view)
      : owner_(std::move(owner)), view_(view) {}
  explicit SharedBytes(std::string bytes) {
    auto owner = std::make_shared<const std::string>(std::move(bytes));
    view_ = *owner;
    owner_ = std::move(owner);
  }
  /// Returns `size` uninitialized bytes, and the pointer through which the caller must fill them. The
  /// reference count precedes them in the same allocation.
  static std::pair<SharedBytes, char*> allocate_buffer(size_t size);

  /// Starts to load the reference count for a copy or the destructor.
  void prefetch_owner() const {
    // The second word of a `std::shared_ptr` is its control block. A prefetch accepts any address.
    __builtin_prefetch(reinterpret_cast<const void* const*>(&owner_)[1], /*rw=*/1);
  }

  [[nodiscard]] std::string_view view() const { return view_; }
  [[nodiscard]] const char* data() const { return view_.data(); }
  [[nodiscard]] size_t size() const { return view_.size(); }
  [[nodiscard]] bool empty() const { return view_.empty(); }
  [[nodiscard]] SharedBytes slice(size_t offset, size_t size = std::string_view::npos) const {
    return {owner_, view_.substr(offset, size)};
  }
  /// Unlike `slice`, it needs no atomic operation.
  void remove_prefix(size_t size) { view_.remove_prefix(size); }

 private:
  std::shared_ptr<const void> owner_;
  std::string_view view_;
};

inline uint64_t get_total_size(std::span<const std::string_view> parts) {
  uint64_t size = 0;
  for (const std::string_view part : parts) size += part.size();
  return size;
}

/// Returns the CRC32C of `bytes`. Passing the checksum of a prefix as `prefix_checksum` continues it.
uint32_t compute_crc32c(std::string_view bytes, uint32_t prefix_checksum = 0);

}  // namespace rwal
