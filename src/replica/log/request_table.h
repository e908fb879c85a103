#pragma once

#include <deque>

#include "format/request_record.h"

namespace rwal {

inline constexpr size_t kMaxRequestResultCount = 4096;
inline constexpr size_t kMaxAdminChangeCount = 2048;

/// The most recent request results and administrative changes, oldest first. It is derived from the log.
struct RequestTable {
  uint64_t expired_result_count = 0;
  std::deque<RequestResult> results;
  uint64_t expired_change_count = 0;
  std::deque<AdminChange> changes;

  /// `unix_time` is that of the record's batch.
  void apply_record(const RequestRecord& record, Duration unix_time);

  /// Returns the newest result with `token`, or null.
  [[nodiscard]] const RequestResult* find_result(uint64_t token) const;
  /// Returns a lower bound on the index of each later result. It rarely changes, so a topology can carry it.
  [[nodiscard]] uint64_t get_min_result_index() const;
};

}  // namespace rwal
