#pragma once

#include <deque>
#include <map>

#include "replica/log/environment.h"
#include "replica/maintenance/io_size_policy.h"

namespace rwal {

/// Shares the disk between flushes, reads, prewriting and scrubbing. Commands pass through at once. Beside
/// commits, one read runs at a time, in I/Os whose size `IoSizePolicy` selects.
class StorageScheduler final : public StoragePort {
 public:
  StorageScheduler(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
                   DiskPort& disk);

  void submit_command(StorageCommand command) override;
  void read_batches(uint64_t read_id, const ReadRequest& request) override;
  void repair_range(const DamagedRange& range, std::vector<Batch> batches) override {
    disk_.repair_range(range, std::move(batches));
  }

  /// Measures the load, and starts the prewrite or the scrub step that is due.
  void handle_tick(const StorageState& state);
  /// `byte_count` is how much longer the log of another node is. Call before `handle_tick`.
  void set_missing_bytes(uint64_t byte_count) { missing_bytes_ = byte_count; }
  /// Reports completed commands. `latency` excludes their wait for earlier commands.
  void record_flush(Duration latency);
  void record_read_result(uint64_t read_id, const Result<std::vector<Batch>>& batches);
  /// Reports a completed read or prewrite. Also for the archive's reads, which this class does not start.
  void record_transfer(uint64_t byte_count, TimePoint start_time);
  void handle_maintenance_result(bool has_prewritten, const StorageState& state);

  void preload_port() const { Preloader::load_bytes(&disk_, 3 * sizeof(void*)); }

  /// Returns the current value for `ReadRequest::max_io_bytes`.
  [[nodiscard]] uint64_t get_io_bytes(ReadPriority priority) const;

 private:
  struct StartedRead {
    TimePoint start_time;
    ReadPriority priority = ReadPriority::kBackground;
  };
  struct MaintenanceStep {
    TimePoint start_time;
    uint64_t prewrite_bytes = 0;  ///< Zero for a scrub step.
    bool is_allocation = false;
  };

  /// Returns the bytes per second of the commits that wait for this disk.
  [[nodiscard]] double get_commit_load() const;
  [[nodiscard]] bool has_background_work() const { return step_ || !started_reads_.empty(); }
  /// Returns true while the next segments will be filled by large flushes of batches that other nodes have.
  [[nodiscard]] bool is_catching_up(const StorageState& state) const;
  void start_waiting_reads();
  void start_read(uint64_t read_id, ReadRequest request);
  void start_maintenance(const StorageState& state);
  [[nodiscard]] Duration get_scrub_interval() const;

  const TimePoint& now_;
  const Membership& membership_;
  DiskPort& disk_;
  uint64_t interval_commit_bytes_ = 0;
  IoSizePolicy sizes_;

  TimePoint interval_start_time_;
  double commit_rate_ = 0;  ///< Bytes per second in the previous interval.
  uint64_t missing_bytes_ = 0;
  TimePoint background_end_time_;
  TimePoint transfer_end_time_;

  std::deque<std::pair<uint64_t, ReadRequest>> waiting_reads_;
  std::map<uint64_t, StartedRead> started_reads_;
  ReadPriority last_priority_ = ReadPriority::kBackground;

  std::optional<MaintenanceStep> step_;
  TimePoint prewrite_retry_time_;
  TimePoint scrub_start_time_;
  Duration scrub_duration_{};
};

}  // namespace rwal
