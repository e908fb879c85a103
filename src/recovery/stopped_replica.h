#pragma once

#include "recovery/stored_log.h"

namespace rwal {

/// The log that `rwal recover` continues. No method changes it.
class StoppedReplica {
 public:
  virtual ~StoppedReplica() = default;
  /// See `read_stored_log`.
  [[nodiscard]] virtual Result<StoredLog> read_log(BatchIndex max_index) const = 0;
  /// See `find_damaged_segments`.
  [[nodiscard]] virtual Result<std::vector<SegmentDamage>> find_damage(const StoredLog& log) const = 0;
  /// Returns the intact batches that follow `start`, through `last_index`.
  [[nodiscard]] virtual std::vector<Batch> read_intact_batches(const StoredLog& log, LogPosition start,
                                                               BatchIndex last_index) const = 0;
};

/// The initial log in a data directory. `files` must outlive it.
class DirectoryReplica final : public StoppedReplica {
 public:
  explicit DirectoryReplica(FileSystem& files) : files_(files) {}

  [[nodiscard]] Result<StoredLog> read_log(BatchIndex max_index) const override {
    return read_stored_log(files_, max_index);
  }
  [[nodiscard]] Result<std::vector<SegmentDamage>> find_damage(const StoredLog& log) const override {
    return find_damaged_segments(log);
  }
  [[nodiscard]] std::vector<Batch> read_intact_batches(const StoredLog& log, LogPosition start,
                                                       BatchIndex last_index) const override;

 private:
  FileSystem& files_;
};

}  // namespace rwal
