#pragma once

#include "storage/log/log_store.h"
#include "support/memory_file_system.h"
#include "support/sample_batches.h"

namespace rwal {

/// A `LogStore` in memory, and the log that it must hold. Positions are given as batch indexes.
/// A method that changes the log returns false after an I/O error; the change may or may not be durable then.
class StoreModel : private RecoveryHandler {
 public:
  /// By default a segment holds eight small flushes, and the log has 14 segments.
  explicit StoreModel(uint64_t seed = 1, uint64_t segment_bytes = 32 * kKiB)
      : files(seed), options{LogId{1}, 16 * segment_bytes, segment_bytes} {}

  Result<void> open_store();
  /// Opens the store, and expects every completed change, all batches and no damage.
  void expect_recovery();
  void expect_batches();

  /// Submits `batch_count` batches together.
  bool append_batches(size_t batch_count, size_t record_bytes = 100);
  /// Flushes each batch by itself.
  bool append_through(size_t end_index);
  bool truncate_log(size_t end_index);
  /// Reseeds if `trimmed_index` is beyond the log.
  bool save_snapshot(size_t applied_index, size_t trimmed_index = 0);
  Result<void> repair_damage();
  void scrub_log();
  void prepare_segments();

  [[nodiscard]] LogPosition get_position(size_t index) const {
    return index == 0 ? LogPosition{} : batches_.at(index - 1).get_end();
  }
  [[nodiscard]] size_t get_end_index() const { return durable_.end_index; }
  [[nodiscard]] size_t get_applied_index() const { return durable_.applied_index; }
  [[nodiscard]] size_t get_trimmed_index() const { return durable_.trimmed_index; }

  MemoryFileSystem files;
  LogStoreOptions options;
  uint64_t allowed_extra_bytes = 0;  ///< How far the files may exceed the budget and its 5%.
  std::unique_ptr<LogStore> store;

 private:
  struct LogIndexes {
    size_t end_index = 0;
    size_t applied_index = 0;
    size_t trimmed_index = 0;
  };

  Result<void> restore_snapshot(const Snapshot& snapshot) override;
  void replay_batch(const Batch& batch) override;
  void generate_batches(size_t end_index, size_t record_bytes);
  bool execute_commands(const std::vector<StorageCommand>& commands, const LogIndexes& result);

  std::vector<Batch> batches_;
  size_t generated_count_ = 0;
  LogIndexes durable_;
  LogIndexes attempted_;  ///< Differs from `durable_` only after a failed command.
  Snapshot restored_;
  LogPosition replayed_end_;
};

}  // namespace rwal
