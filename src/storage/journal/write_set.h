#pragma once

#include <forward_list>

#include "platform/file_system.h"

namespace rwal {

struct FileRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

/// The writes of one flush. It refers to their bytes, and merges adjacent ones.
class WriteSet {
 public:
  /// Writes the concatenation of `parts`, padded with zeros to a block boundary, to consecutive `ranges` of
  /// that size.
  void add_parts(std::span<const FileRange> ranges, std::span<const std::string_view> parts);
  /// Returns a view of `bytes` that is valid for as long as this object.
  std::string_view keep_bytes(std::string bytes) { return kept_bytes_.emplace_front(std::move(bytes)); }

  [[nodiscard]] std::span<const FileWrite> get_writes() const { return writes_; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }

 private:
  std::vector<FileWrite> writes_;
  uint64_t end_offset_ = 0;  ///< Of the last write.
  uint64_t byte_count_ = 0;
  std::forward_list<std::string> kept_bytes_;
};

/// Reads `ranges`, which are whole blocks, into one buffer.
Result<SharedBytes> read_ranges(File& file, std::span<const FileRange> ranges,
                                uint64_t max_io_bytes = 512 * kKiB);

/// Returns a write of `size` zeros. `size` is a multiple of kBlockBytes.
FileWrite create_zero_write(uint64_t offset, uint64_t size);

}  // namespace rwal
