#pragma once

#include <atomic>
#include <deque>
#include <mutex>
#include <set>

#include "storage/log/recovery.h"

namespace rwal {

/// The segment files that hold no part of the log. New ones are filled with zeros before use, so that a flush
/// never changes file system metadata. Thread-safe.
class SegmentPool {
 public:
  struct Entry {
    uint64_t file_number = 0;
    std::shared_ptr<File> file;
  };

  struct Space {
    uint64_t ready_bytes = 0;
    uint64_t unprepared_bytes = 0;
  };

  SegmentPool(FileSystem& files, uint64_t segment_bytes, uint64_t file_count)
      : files_(files), segment_bytes_(segment_bytes), file_count_(file_count) {}

  Result<void> add_unused_files(const RecoveredLog& log);
  /// Returns a ready file, which stays in the pool. Prewrites one first if necessary.
  Result<Entry> find_file();
  /// A null `entry.file` must be prewritten again. An extra file is removed.
  Result<void> return_file(Entry entry);
  /// Prewrites up to `max_bytes`. Returns false if there is nothing to do, or no space for it.
  /// With `may_allocate`, a new file is only allocated, if the file system can do that.
  Result<bool> prepare_step(uint64_t max_bytes, bool may_allocate = false);
  /// Removes a file from the pool. Returns false unless it was ready.
  bool take_file(uint64_t file_number);

  [[nodiscard]] std::vector<Entry> list_ready_files() const;
  /// Adds extra files until the pool has `byte_count`, and cancels the unprepared ones that it does not need.
  void set_min_space(uint64_t byte_count);
  /// Returns true for a file beyond the budget.
  [[nodiscard]] bool is_extra(uint64_t file_number) const { return file_number >= file_count_; }
  [[nodiscard]] Space get_extra_space() const;
  /// Sets the fields of `state` that describe the unused segments within the budget.
  void describe_space(StorageState& state) const;

 private:
  Result<void> prewrite_file(uint64_t file_number, uint64_t max_bytes, bool may_allocate);
  /// Requires `mutex_`.
  [[nodiscard]] Space measure_space(bool selects_extra) const;

  FileSystem& files_;
  const uint64_t segment_bytes_;
  const uint64_t file_count_;

  std::mutex prepare_mutex_;  ///< Held during I/O. Guards the next two members.
  std::shared_ptr<File> partial_file_;
  uint64_t partial_bytes_ = 0;
  std::atomic<bool> lacks_descriptors_ = false;

  mutable std::mutex mutex_;
  std::deque<Entry> ready_;
  std::set<uint64_t> unprepared_;
  uint64_t next_extra_number_ = file_count_;
  bool is_file_system_full_ = false;
};

}  // namespace rwal
