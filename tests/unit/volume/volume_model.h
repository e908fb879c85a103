#pragma once

#include "storage/volume/volume.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"

namespace rwal {

/// The log that one store must hold.
class ModelLog final : public RecoveryHandler {
 public:
  /// The state after a command.
  struct Version {
    LogPosition end;
    LogPosition applied;
    LogPosition trimmed;
    std::string snapshot_state;

    friend bool operator==(const Version&, const Version&) = default;
  };

  Result<void> restore_snapshot(const Snapshot& snapshot) override;
  void replay_batch(const Batch& batch) override;

  /// Returns the position of the submitted log at `index`.
  [[nodiscard]] LogPosition get_position(uint64_t index) const;
  /// Returns the batches that lead from `start` to `end`, which may have been truncated since.
  [[nodiscard]] std::vector<Batch> list_batches(const LogPosition& start, const LogPosition& end) const;
  [[nodiscard]] const Version& get_durable() const { return versions.front(); }
  [[nodiscard]] const Version& get_submitted() const { return versions.back(); }

  StoreHandle handle = 0;  ///< Zero while the store is closed.
  uint64_t log_budget = 0;
  /// The durable version, then one for each pending command.
  std::deque<Version> versions{1};
  std::map<std::pair<BatchIndex, uint32_t>, Batch>
      batches;  ///< All that were ever created, by index and checksum.
  Version recovered;
  StorageState state;  ///< The last reported one.
  std::optional<TailDamage> tail_damage;
  std::optional<Result<void>> repair_result;
};

/// A `Volume` in memory, and the logs that it must hold. Logs are numbered from 1, and positions are given as
/// batch indexes. A method that returns false has met an I/O error.
class VolumeModel {
 public:
  /// Extents and the journal are small, so that a few commands fill them.
  explicit VolumeModel(uint64_t seed = 1, uint64_t node_budget = 8 * kMiB)
      : files(seed), options{node_budget, seed, 16 * kKiB, 256 * kKiB, 4 * kKiB} {}

  /// Closes all stores, and opens the volume again.
  Result<void> open_volume();
  /// Opens one store, and adopts the version that it has recovered. Returns false unless a command led to it.
  bool open_log(uint64_t id, uint64_t log_budget = UINT64_MAX / 4);
  void close_log(uint64_t id);
  /// Opens the volume and all logs, and expects every completed command, all batches and no damage.
  void expect_recovery();
  void expect_power_loss_recovery();
  void expect_batches(uint64_t id);

  void append_batch(uint64_t id, size_t record_bytes = 100, bool is_background = false);
  void truncate_log(uint64_t id, uint64_t end_index);
  /// Reseeds if `trimmed_index` is beyond the log.
  void save_snapshot(uint64_t id, uint64_t applied_index, uint64_t trimmed_index, size_t state_bytes = 50);
  void probe_disk(uint64_t id);

  bool flush_once(uint64_t max_bytes = 256 * kKiB, uint64_t share_bytes = UINT64_MAX);
  /// Prepares a flush while the previous one syncs, finishes that, and starts the new one.
  bool overlap_flush(uint64_t max_bytes = 256 * kKiB);
  /// Has no effect without a started flush.
  bool finish_flush();
  /// Grows and flushes until the volume has no work that it can do.
  bool flush_all();
  /// Repairs each range that is reported as damaged, and returns their number.
  size_t repair_log(uint64_t id);
  void scrub_volume();

  /// Returns the offsets in the file at which `bytes` are stored.
  std::vector<size_t> find_copies(std::string_view bytes);
  /// Returns the file offsets of the copies of a batch: in the journal first, then in the extents.
  std::vector<size_t> find_batch(uint64_t id, uint64_t index);
  void flip_byte(size_t offset);
  RecoveredVolume read_stored_volume();

  MemoryFileSystem files;
  VolumeOptions options;
  std::unique_ptr<Volume> volume;
  std::map<uint64_t, ModelLog> logs;
  FlushResult last_flush;

 private:
  Batch create_next_batch(ModelLog& log, const LogPosition& previous, size_t record_bytes);
  bool handle_flush_result(Result<FlushResult> result);
  ModelLog& complete_commands(StoreHandle handle, uint64_t count, const LogPosition& durable_end);
  void submit_command(ModelLog& log, StorageCommand command, ModelLog::Version result);

  StoreHandle last_handle_ = 0;
  uint64_t generated_count_ = 0;
};

}  // namespace rwal
