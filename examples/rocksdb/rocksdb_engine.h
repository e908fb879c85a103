#pragma once

#include <rocksdb/db.h>
#include <rocksdb/table.h>
#include <rwal/engine_host.h>

#include <algorithm>
#include <array>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <utility>
#include <vector>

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
    // The flush would restore the size of a truncated MANIFEST.
    RWAL_RETURN_IF_ERROR(check_manifest());
    RWAL_RETURN_IF_ERROR(convert_status(database_.Flush({})));
    return check_manifest();
  }

  static rwal::Result<void> convert_status(const rocksdb::Status& status) {
    if (status.ok()) return {};
    return rwal::make_error({rwal::ErrorCode::kIoError, status.ToString()});
  }

 private:
  /// `DB::Flush` also succeeds after the directory was replaced, but no later start would find its result.
  rwal::Result<void> check_manifest() {
    // A compaction can start a new MANIFEST meanwhile, so only a failure that repeats for one file counts.
    for (std::string failed_name;;) {
      std::vector<std::string> files;
      uint64_t expected_size = 0;
      RWAL_RETURN_IF_ERROR(
          convert_status(database_.GetLiveFiles(files, &expected_size, /*flush_memtable=*/false)));
      const auto manifest =
          std::ranges::find_if(files, [](const std::string& file) { return file.starts_with("/MANIFEST-"); });
      if (manifest == files.end()) return {};
      if (is_manifest_intact(manifest->substr(1), expected_size) &&
          verify_manifest_tail(*manifest, expected_size))
        return {};
      if (std::exchange(failed_name, *manifest) == *manifest) {
        // Closing the database would otherwise delete or overwrite the table files of a backup.
        database_.DisableFileDeletions().PermitUncheckedError();
        database_.SetDBOptions({{"avoid_flush_during_shutdown", "true"}}).PermitUncheckedError();
        return rwal::make_error({rwal::ErrorCode::kIoError,
                                 database_.GetName() + *manifest +
                                     " or CURRENT was deleted or replaced while the database was open"});
      }
    }
  }

  /// A higher number in CURRENT than that of `name` is from a backup, or from a rollover that the database
  /// does not report yet. Returns false in both cases, but only after that rollover has ended.
  bool is_manifest_intact(const std::string& name, uint64_t expected_size) {
    const std::string directory = database_.GetName() + "/";
    std::string current;
    uint64_t size = 0;
    if (!rocksdb::ReadFileToString(options_.env, directory + "CURRENT", &current).ok() ||
        !options_.env->GetFileSize(directory + name, &size).ok())
      return false;
    const std::string expected = name + "\n";
    if (std::pair(current.size(), current) > std::pair(expected.size(), expected)) wait_for_manifest_writes();
    return size >= expected_size && current == expected;
  }

  /// `DB::SetOptions` queues an empty MANIFEST edit behind the running ones. This call changes no option.
  void wait_for_manifest_writes() {
    const char* value = database_.GetOptions().report_bg_io_stats ? "true" : "false";
    database_.SetOptions({{"report_bg_io_stats", value}}).PermitUncheckedError();
  }

  /// Returns false if the bytes that ended `file` at the previous call have changed. Otherwise stores those
  /// that end at `size`.
  bool verify_manifest_tail(const std::string& file, uint64_t size) {
    const std::scoped_lock lock(tail_mutex_);
    if (file == tail_.file && read_tail(file, tail_.size) != tail_.bytes) return false;
    const std::optional<std::string> bytes = read_tail(file, size);
    if (bytes) tail_ = {file, size, *bytes};
    return bytes.has_value();
  }

  [[nodiscard]] std::optional<std::string> read_tail(const std::string& file, uint64_t size) const {
    std::string buffer(std::min<uint64_t>(size, 4096), '\0');
    std::unique_ptr<rocksdb::RandomAccessFile> input;
    rocksdb::Slice bytes;
    if (!options_.env->NewRandomAccessFile(database_.GetName() + file, &input, {}).ok() ||
        !input->Read(size - buffer.size(), buffer.size(), &bytes, buffer.data()).ok())
      return std::nullopt;
    return bytes.ToString();
  }

  /// `DB::Write` leaves the operations before an invalid one in the memtable, where a flush can store them.
  static rwal::Result<void> add_batch(BatchMerger& merger, std::string_view bytes) {
    const rocksdb::Status status = merger.add_batch(bytes);
    if (status.ok()) return {};
    return rwal::make_error({rwal::ErrorCode::kInvalidArgument, "invalid WriteBatch: " + status.ToString()});
  }

  rocksdb::DB& database_;
  const rocksdb::Options options_;
  rocksdb::WriteOptions write_options_;
  std::mutex tail_mutex_;
  struct {
    std::string file;
    uint64_t size = 0;
    std::string bytes;
  } tail_;
};
