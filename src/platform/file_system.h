#pragma once

#include <algorithm>
#include <array>
#include <cstdlib>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"
#include "base/types.h"

namespace rwal {

/// Every file offset, I/O size and buffer address is a multiple of this, as direct I/O requires.
inline constexpr uint64_t kBlockBytes = 4 * kKiB;

constexpr uint64_t round_down_to_block(uint64_t size) { return size / kBlockBytes * kBlockBytes; }
constexpr uint64_t round_up_to_block(uint64_t size) { return round_down_to_block(size + kBlockBytes - 1); }

/// Returns uninitialized, aligned memory. `size` is a multiple of kBlockBytes.
inline std::shared_ptr<char> allocate_blocks(size_t size) {
  return {static_cast<char*>(std::aligned_alloc(kBlockBytes, size)), &std::free};
}

/// The total size of `parts` is a multiple of kBlockBytes.
inline SharedBytes concatenate_into_blocks(std::span<const std::string_view> parts) {
  const uint64_t size = get_total_size(parts);
  const auto buffer = allocate_blocks(size);
  char* end = buffer.get();
  for (const std::string_view part : parts) end += part.copy(end, part.size());
  return {buffer, {buffer.get(), size}};
}

/// The concatenation of `parts` belongs at `offset`. Its size is a multiple of kBlockBytes, but the parts
/// need no alignment.
struct FileWrite {
  uint64_t offset = 0;
  std::vector<std::string_view> parts;
};

/// An open file. It stays usable after its name is removed. Errors are kIoError or kNoSpace.
class File {
 public:
  virtual ~File() = default;
  /// Fills all of `buffer`, or fails.
  virtual Result<void> read(uint64_t offset, std::span<char> buffer) = 0;
  /// Returns when `bytes`, and the file's size, are durable.
  virtual Result<void> write_durably(uint64_t offset, std::string_view bytes) = 0;
  /// Like `write_durably` for the concatenation of `parts`, which need no alignment. It is for the flushes
  /// that commits wait for, so it may poll.
  virtual Result<void> write_parts_durably(uint64_t offset, std::span<const std::string_view> parts) {
    return write_durably(offset, concatenate_into_blocks(parts).view());
  }
  /// Executes `writes`, which do not overlap, in any order. Until a later `sync` has returned, a power loss
  /// can drop or tear any of them.
  virtual Result<void> write_ranges(std::span<const FileWrite> writes) = 0;
  /// Extends the file with zeros, without writing them. Returns false if the file system cannot do that. A
  /// sync after the first write to each block takes longer.
  virtual Result<bool> allocate_range(uint64_t /*offset*/, uint64_t /*size*/) { return false; }
  /// Makes the completed writes of all threads, and the file's size, durable.
  virtual Result<void> sync() = 0;
  /// Starts a `sync`, and may return before it ends. `wait_for_sync` must return true before the next call.
  /// One thread at a time may use these two.
  virtual Result<void> start_sync() { return sync(); }
  /// Returns false if the started sync has not ended by `deadline`.
  virtual Result<bool> wait_for_sync(TimePoint /*deadline*/) { return true; }
  virtual Result<uint64_t> get_size() = 0;
  /// Returns true if opening `name` in the data directory would return this file.
  virtual Result<bool> is_linked_as(const std::string& name) = 0;
};

/// Returns true if `error` ends when space (kNoSpace) or a file descriptor (kOverloaded) becomes available.
inline bool is_resource_exhausted(const Error& error) {
  return error.code == ErrorCode::kNoSpace || error.code == ErrorCode::kOverloaded;
}

/// The files of one data directory. All calls block. Names are durable only after `sync_directory`.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  virtual Result<std::vector<std::string>> list_files() = 0;
  virtual Result<bool> has_file(const std::string& name) {
    RWAL_ASSIGN_OR_RETURN(const auto names, list_files());
    return std::find(names.begin(), names.end(), name) != names.end();
  }
  /// Creates the file if it is missing. What an earlier process wrote to it is durable afterwards.
  virtual Result<std::shared_ptr<File>> open_file(const std::string& name) = 0;
  /// Atomically replaces `new_name`.
  virtual Result<void> rename_file(const std::string& old_name, const std::string& new_name) = 0;
  /// Succeeds if the file is missing.
  virtual Result<void> remove_file(const std::string& name) = 0;
  virtual Result<void> sync_directory() = 0;

  using DirectoryStamp = std::array<uint64_t, 5>;
  /// Two equal results show that no file was created, renamed or removed between the calls, and that the
  /// directory has kept its path. Returns nothing if that cannot be told.
  virtual std::optional<DirectoryStamp> read_directory_stamp() { return std::nullopt; }
};

}  // namespace rwal
