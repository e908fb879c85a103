#pragma once

#include <condition_variable>
#include <functional>
#include <list>
#include <mutex>
#include <shared_mutex>

#include "base/disk_fault.h"
#include "platform/file_system.h"

namespace rwal {

/// Wraps real file I/O and models one serial device. A flush of n bytes starts when its real write has
/// returned and the device is free, and takes `flush_delay + n / bandwidth`. A sync is one flush of all plain
/// writes to its file, and each of them after the first adds 10 us. A flush that follows
/// `File::allocate_range`, or that first writes to such a range, has a second `flush_delay` for the file
/// system's metadata. Thread-safe. It must outlive its files.
class DiskModel final : public FileSystem {
 public:
  /// `bandwidth` is in bytes per second; 0 is unlimited.
  DiskModel(std::unique_ptr<FileSystem> files, Duration flush_delay, uint64_t bandwidth)
      : files_(std::move(files)), flush_delay_(flush_delay), bandwidth_(bandwidth) {}

  /// Applies everything in `fault` except `loses_power`. A stall replaces the previous one.
  void inject_fault(const InjectFault& fault);
  /// Drops or tears every write whose flush has not completed, and ends the process.
  [[noreturn]] void lose_power();

  Result<std::vector<std::string>> list_files() override { return files_->list_files(); }
  Result<bool> has_file(const std::string& name) override { return files_->has_file(name); }
  Result<std::shared_ptr<File>> open_file(const std::string& name) override;
  Result<void> rename_file(const std::string& old_name, const std::string& new_name) override {
    return files_->rename_file(old_name, new_name);
  }
  Result<void> remove_file(const std::string& name) override { return files_->remove_file(name); }
  Result<void> sync_directory() override;
  std::optional<DirectoryStamp> read_directory_stamp() override { return files_->read_directory_stamp(); }

 private:
  class ModelledFile;
  struct PendingWrite {
    File* file;
    uint64_t offset;
    uint64_t size;
    bool changes_metadata = false;
    bool is_plain = false;
    uint64_t sync_number = 0;  ///< Of the started sync that covers it, or 0.
  };
  struct Flush {
    uint64_t number = 0;
    uint64_t byte_count = 0;
    TimePoint end_time;  ///< Unless the device stalls.
  };

  Result<void> read(File& file, uint64_t offset, std::span<char> buffer);
  Result<void> write(const PendingWrite& range, const std::function<Result<void>()>& write_range);
  /// Returns after the real sync.
  Result<Flush> start_sync(File& file, bool changes_metadata);
  Result<bool> wait_for_sync(const Flush& flush, TimePoint deadline);
  void discard_pending_writes(const File& file);

  // These require `mutex_`.
  Result<void> wait_for_flush(std::unique_lock<std::mutex>& lock, uint64_t byte_count,
                              bool changes_metadata = false);
  [[nodiscard]] Duration get_flush_delay(bool changes_metadata) const {
    return flush_delay_ * (changes_metadata ? 2 : 1);
  }
  [[nodiscard]] Result<void> check_flush(uint64_t byte_count) const;
  /// Queues an operation, and returns its end.
  TimePoint reserve_device(Duration delay, uint64_t byte_count);
  /// Returns false if `deadline` precedes `end_time` or the end of a stall.
  bool wait_for_device(std::unique_lock<std::mutex>& lock, TimePoint end_time, TimePoint deadline);

  const std::unique_ptr<FileSystem> files_;
  std::shared_mutex power_mutex_;  ///< Shared during each real write.
  std::mutex mutex_;
  std::condition_variable stall_changed_;
  Duration flush_delay_;
  uint64_t bandwidth_;
  TimePoint idle_time_;
  TimePoint stall_end_time_;
  bool fails_flush_ = false;
  uint64_t sync_count_ = 0;
  std::list<PendingWrite> pending_writes_;
};

}  // namespace rwal
