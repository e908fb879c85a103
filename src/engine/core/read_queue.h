#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/error.h"

namespace rwal {

/// The reads that wait for their confirmation, in call order, and the schedule of their barriers. A barrier
/// is a request that the primary answers after a round trip to its standby. It confirms only earlier reads.
class ReadQueue {
 public:
  /// Barriers are spaced by this fraction of their latency, which bounds both their rate and a read's wait.
  static constexpr int kMaxPendingBarrierCount = 4;

  struct Barrier {
    uint64_t index = 0;
    TimePoint send_time;
  };

  /// What the engine's state has reached, or what a read needs it to reach.
  struct Progress {
    Lsn applied_lsn;
    uint64_t delivered_count = 0;  ///< Of this instance's commits.
  };

  /// `ticket` is the owner's.
  struct Delivery {
    void* ticket;
    Result<void> result;
  };

  void add_read(void* ticket, uint64_t required_delivered_count, TimePoint deadline);
  /// Returns a barrier to send, if one is due. Call it after each `add_read` and each `finish_barrier`.
  std::optional<Barrier> start_barrier(TimePoint now);
  void finish_barrier(const Barrier& barrier, const Result<Lsn>& commit_lsn, TimePoint now);
  void fail_reads(const Error& reason);
  /// Appends the results of the first reads that are confirmed, have failed or are past their deadline.
  void take_deliveries(const Progress& progress, TimePoint now, std::vector<Delivery>& deliveries);

  [[nodiscard]] bool has_delivery(const Progress& progress) const;
  [[nodiscard]] bool empty() const { return reads_.empty(); }

 private:
  struct Read {
    void* ticket;
    uint64_t barrier_index;  ///< Of the first barrier that is sent after the call.
    uint64_t required_delivered_count;
    TimePoint deadline;
    Result<Lsn> required_lsn;  ///< Set in the first `answered_count_` reads.
  };

  std::deque<Read> reads_;
  size_t answered_count_ = 0;
  Barrier last_barrier_;
  int pending_barrier_count_ = 0;
  Duration barrier_latency_{};
};

}  // namespace rwal
