#pragma once

#include <utility>

#include "base/types.h"

namespace rwal {

/// The end of a log prefix. The default value is the end of the empty log.
struct LogPosition {
  Epoch epoch;             ///< Of the last batch.
  BatchIndex batch_index;  ///< Of the last batch.
  Lsn lsn;                 ///< Of the last commit.
  uint64_t offset = 0;     ///< Total size of all batches. Equal on all nodes: it excludes disk padding.
  uint32_t checksum = 0;   ///< Of the last batch, which covers all earlier ones.

  /// The key by which nodes compare their logs.
  [[nodiscard]] std::pair<Epoch, BatchIndex> get_rank() const { return {epoch, batch_index}; }
  friend bool operator==(const LogPosition&, const LogPosition&) = default;
};

// NOLINTBEGIN(*-return-const-ref-from-parameter)
/// Both positions must be in the same log. As with std::min, the result refers to an argument.
inline const LogPosition& select_earlier(const LogPosition& left, const LogPosition& right) {
  return right.batch_index < left.batch_index ? right : left;
}
inline const LogPosition& select_later(const LogPosition& left, const LogPosition& right) {
  return right.batch_index > left.batch_index ? right : left;
}
// NOLINTEND(*-return-const-ref-from-parameter)

}  // namespace rwal
