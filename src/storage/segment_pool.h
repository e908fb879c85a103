#pragma once

#include <deque>
#include <mutex>
#include <set>

#include "storage/recovery.h"

namespace rwal {

/// The segment files that hold no part of the log. New ones are filled with zeros before use, so that a flush
/// never changes file system metadata. Thread-safe.
class SegmentPool {
 public:
  struct Entry {
    uint64_t file_number = 0;
    std::shared_ptr<File> file;
  };

  SegmentPool(FileSystem& files, uint64_t segment_bytes, uint64_t file_count)
      : files_(files), segment_bytes_(segment_bytes), file_count_(file_count) {}

  Result<void> add_unused_files(const RecoveredLog& log);
  /// Returns a ready file, which stays in the pool. Prewrites one first if necessary.
  Result<Entry> find_file();
  /// A null `entry.file` must be prewritten again. A file beyond a lowered budget is removed.
  Result<void> return_file(Entry entry);
  /// Prewrites up to `max_bytes`. Returns false if there is nothing to do, or no space for it.
  Result<bool> prepare_step(uint64_t max_bytes);
  /// Removes a file from the pool. Returns false unless it was ready.
  bool take_file(uint64_t file_number);

  [[nodiscard]] std::vector<uint64_t> list_ready_files() const;
  /// Sets the fields of `state` that describe unused segments.
  void describe_space(StorageState& state) const;

 private:
  Result<void> prewrite_file(uint64_t file_number, uint64_t max_bytes);

  FileSystem& files_;
  const uint64_t segment_bytes_;
  const uint64_t file_count_;

  std::mutex prepare_mutex_;  ///< Held during I/O. Guards the next two members.
  std::shared_ptr<File> partial_file_;
  uint64_t partial_bytes_ = 0;

  mutable std::mutex mutex_;
  std::deque<Entry> ready_;
  std::set<uint64_t> unprepared_;
  bool is_file_system_full_ = false;
};

}  // namespace rwal
