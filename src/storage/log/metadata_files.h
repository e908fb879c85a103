#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <vector>

#include "storage/log/segment.h"

namespace rwal {

inline constexpr const char* kIdentityName = "identity";
inline constexpr const char* kVolumeName = "volume";
/// The version of the identity in a directory that may have a volume. Release 0.4 refuses it.
inline constexpr uint32_t kVolumeDirectoryVersion = 3;

/// The contents of the `identity` file.
struct StoreIdentity {
  LogId log_id;
  uint64_t segment_bytes = 0;
  /// Until `rwal recover` has created `log_id`: the log that it continues.
  std::optional<LogId> source_log_id;

  friend bool operator==(const StoreIdentity&, const StoreIdentity&) = default;
};

/// Returns nothing if the directory holds no log.
Result<std::optional<StoreIdentity>> read_identity(FileSystem& files);
/// Returns the storage format version of the identity, which must exist.
Result<uint32_t> read_directory_version(FileSystem& files);
/// Atomically creates or replaces the identity.
Result<void> write_identity(FileSystem& files, const StoreIdentity& identity);
/// Overwrites each stored copy that is damaged, has an earlier format or differs from `identity`. It needs no
/// free space, and a torn write leaves an intact copy.
Result<void> repair_identity(FileSystem& files, const StoreIdentity& identity);

/// Durably raises the directory to kVolumeDirectoryVersion. Without an identity, it writes one that names no
/// log. `repair_identity` never lowers the version, and `write_identity` does not once the volume exists.
Result<void> raise_directory_version(FileSystem& files);

struct StoredSnapshot {
  uint64_t save_count = 0;
  std::optional<Snapshot> snapshot;
  /// A segment with a sequence up to this one is part of the log only if `segments` lists it.
  uint64_t last_segment_sequence = 0;
  /// Only the segment at which recovery starts has an index, and the scan starts at its last entry.
  std::vector<SegmentRecord> segments;
  LogPosition durable_end;  ///< The log is damaged if it ends before this committed position.
};

/// Returns the newest intact snapshot, or an empty one. Writes nothing.
Result<StoredSnapshot> read_newest_snapshot(FileSystem& files);

/// Durably removes the segments, the snapshots and, last, the identity. A directory with a volume keeps an
/// identity that names no log.
Result<void> remove_log_files(FileSystem& files);

/// Two files that are overwritten in turn, so that saving is one flush and a torn write loses nothing.
class SnapshotFiles {
 public:
  explicit SnapshotFiles(uint64_t file_bytes) : file_bytes_(file_bytes) {}

  /// Prewrites both files to `file_bytes`. `save_count` is that of `read_newest_snapshot`.
  Result<void> open(FileSystem& files, uint64_t save_count);
  /// Opens a deleted or replaced file again. After a failure, the next call overwrites the same file.
  Result<void> save(FileSystem& files, StoredSnapshot stored);
  /// Returns false if a file was deleted or replaced. May run during `save`.
  Result<bool> are_linked() const;
  /// May run during `save`, which can make it fail.
  Result<void> verify_newest();
  /// Reads one block. Returns false unless the newest snapshot has the size and the checksum field with which
  /// it was last saved or verified. May run during `save`.
  [[nodiscard]] bool is_newest_unchanged() const;
  /// Makes the next `save` overwrite the newest snapshot instead of the older one.
  void discard_newest() { --save_count_; }

 private:
  [[nodiscard]] std::shared_ptr<File> get_file(uint64_t save_count) const;

  const uint64_t file_bytes_;
  mutable std::mutex mutex_;  ///< Guards `files_`.
  std::array<std::shared_ptr<File>, 2> files_;
  std::atomic<uint64_t> save_count_ = 0;
  std::atomic<uint64_t> newest_header_ = 0;  ///< The checksum and size fields of the newest envelope.
};

}  // namespace rwal
