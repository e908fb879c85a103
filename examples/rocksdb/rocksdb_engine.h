#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rwal/engine_host.h>

#include <array>

#include "batch_merger.h"

/// A RocksDB database with one column family and the default comparator, whose write-ahead log is rwal.
/// Read from the database directly.
class RocksDbEngine : public rwal::Engine {
 public:
  static constexpr const char* kCommitPrefix = "rocksdb/1";
  static constexpr const char* kPositionKey = "rwal/position";

  explicit RocksDbEngine(rocksdb::DB& database) : database_(database), options_(database.GetOptions()) {
    write_options_.disableWAL = true;
  }

  /// Replaces `DB::Write`. Returns once `batch` is durable in the log and visible in the database. A thread
  /// must see `host.is_active()` before it reads the values on which `batch` depends.
  static rwal::Result<rwal::Lsn> write_batch(rwal::EngineHost& host, const rocksdb::WriteBatch& batch) {
    BatchMerger validator;
    RWAL_RETURN_IF_ERROR(add_batch(validator, batch.Data()));
    if (const auto* engine = dynamic_cast<const RocksDbEngine*>(&host.get_engine()))
      RWAL_RETURN_IF_ERROR(engine->check_operations(batch));
    return host.commit_records(std::array<rwal::Record, 2>{kCommitPrefix, batch.Data()});
  }

  /// Fails if `DB::Write` would reject `batch` because of the database's options. No instance could apply it.
  [[nodiscard]] rwal::Result<void> check_operations(const rocksdb::WriteBatch& batch) const {
    if (!options_.merge_operator && batch.HasMerge())
      return rwal::make_error({rwal::ErrorCode::kInvalidArgument, "Merge requires a merge_operator"});
    if (!options_.table_factory->IsDeleteRangeSupported() && batch.HasDeleteRange()) {
      return rwal::make_error(
          {rwal::ErrorCode::kInvalidArgument, "DeleteRange requires a block-based table_factory"});
    }
    return {};
  }

  rwal::Result<rwal::Position> load_checkpoint() override {
    rwal::Position position;
    std::string value;
    const rocksdb::Status status = database_.Get({}, kPositionKey, &value);
    if (status.IsNotFound()) return position;
    RWAL_RETURN_IF_ERROR(convert_status(status));
    if (value.size() != sizeof(position))
      return rwal::make_error({rwal::ErrorCode::kCorruption, "rwal/position has the wrong size"});
    value.copy(reinterpret_cast<char*>(&position), sizeof(position));
    return position;
  }

  rwal::Result<void> apply_commit(const rwal::Position& position,
                                  std::span<const rwal::Record> records) override {
    RWAL_RETURN_IF_ERROR(apply_commits(std::array{rwal::EngineCommit{position, records}}));
    return {};
  }

  /// Writes all `commits` as one batch. The position is part of it, so each flush, RocksDB's own included,
  /// stores the matching one.
  rwal::Result<size_t> apply_commits(std::span<const rwal::EngineCommit> commits) override {
    BatchMerger merger;
    for (const rwal::EngineCommit& commit : commits)
      RWAL_RETURN_IF_ERROR(add_batch(merger, commit.records.back()));
    rocksdb::WriteBatch group = merger.merge_batches();
    const rwal::Position& position = commits.back().position;
    group.Put(kPositionKey, rocksdb::Slice(reinterpret_cast<const char*>(&position), sizeof(position)));
    RWAL_RETURN_IF_ERROR(convert_status(database_.Write(write_options_, &group)));
    return commits.size();
  }

  rwal::Result<void> save_checkpoint(const rwal::Position& /*position*/) override {
    return convert_status(database_.Flush({}));
  }

  static rwal::Result<void> convert_status(const rocksdb::Status& status) {
    if (status.ok()) return {};
    return rwal::make_error({rwal::ErrorCode::kIoError, status.ToString()});
  }

 private:
  /// `DB::Write` leaves the operations before an invalid one in the memtable, where a flush can store them.
  static rwal::Result<void> add_batch(BatchMerger& merger, std::string_view bytes) {
    const rocksdb::Status status = merger.add_batch(bytes);
    if (status.ok()) return {};
    return rwal::make_error({rwal::ErrorCode::kInvalidArgument, "invalid WriteBatch: " + status.ToString()});
  }

  rocksdb::DB& database_;
  const rocksdb::Options options_;
  rocksdb::WriteOptions write_options_;
};
