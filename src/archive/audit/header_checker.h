#pragma once

#include "archive/format/object_catalog.h"

namespace rwal {

/// Returns the end of `batch` without a digest.
ChainPoint get_end_point(const Batch& batch);

/// Compares the header fields that direct a search, which no digest covers, with the batches. All errors are
/// kCorruption.
class HeaderChecker {
 public:
  explicit HeaderChecker(const ArchiveExtent& extent)
      : extent_(extent), previous_(extent.expired), last_unix_time_(extent.expired.unix_time) {}

  /// Call in the order of the history. The first chunk may be any one.
  Result<void> add_chunk(const StoredObject& object, const Chunk& chunk);
  /// Checks the runs that start through `last_index`, which must have been added.
  [[nodiscard]] Result<void> check_time_runs(const StoredObject& object, BatchIndex last_index) const;
  /// `previous` is the end of the last archived batch before `object`.
  [[nodiscard]] Result<void> check_previous_link(const StoredObject& object,
                                                 const ChainPoint& previous) const;

 private:
  /// An added batch at which a run starts, or which follows batches that were not added.
  struct Discontinuity {
    BatchIndex previous_index;  ///< Of the preceding added batch, or 0.
    TimeRunStart batch;
    bool requires_run = false;  ///< A run starts after `previous_index`, at `batch` or earlier.
  };

  [[nodiscard]] std::optional<BatchIndex> find_wrong_run(std::span<const TimeRunStart> runs,
                                                         BatchIndex last_index) const;

  ArchiveExtent extent_;
  ChainPoint previous_;
  Duration last_unix_time_;  ///< Of the last batch that has a time.
  std::vector<Discontinuity> discontinuities_;
};

}  // namespace rwal
