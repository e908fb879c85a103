#pragma once

#include <deque>

#include "replica/log/batch_cursor.h"

namespace rwal {

/// Iterates over every batch after a position. Before it reaches the cache, it keeps several reads of the
/// store in flight, so that the disk does not wait for the consumer of the batches.
class PipelinedCursor {
 public:
  PipelinedCursor(const LocalLog& log, BatchLoader& loader, const LogPosition& position)
      : log_(log), loader_(loader), position_(position), range_start_(position) {}

  /// Like `BatchCursor::peek_batch`. `priority` applies to the reads that this call starts. With a
  /// small `window_bytes`, which the consumer may have in flight, it reads less ahead.
  Result<const Batch*> peek_batch(const LogPosition& limit, ReadPriority priority,
                                  uint64_t window_bytes = UINT64_MAX);
  /// Moves past `batch`, which `peek_batch` returned.
  Batch take_batch(const Batch& batch);

  /// Returns true if the next batch comes from a read that has started.
  [[nodiscard]] bool is_reading() const { return !ranges_.empty(); }

 private:
  /// A read cannot start at a byte offset, so the log is divided by batch index and average batch size.
  struct Range {
    BatchCursor cursor;
    LogPosition end;  ///< Only `batch_index` is set.
  };

  void start_ranges(const LogPosition& limit, ReadPriority priority, uint64_t window_bytes);

  const LocalLog& log_;
  BatchLoader& loader_;
  LogPosition position_;
  LogPosition range_start_;  ///< Of the first of `ranges_`.
  std::deque<Range> ranges_;
  uint64_t mean_batch_bytes_ = 0;  ///< Zero before the first read.
};

}  // namespace rwal
