#pragma once

#include <array>
#include <atomic>
#include <string>

#include "protocol/cluster_messages.h"
#include "replica/log/environment.h"

namespace prometheus {
struct ClientMetric;
}

namespace rwal {

/// A histogram whose bucket bounds double. prometheus::Histogram is not used because it shares a mutex
/// between recording and collection, so a scrape could delay a commit.
class LockFreeHistogram {
 public:
  explicit LockFreeHistogram(uint64_t first_bound) : first_bound_(first_bound) {}

  void record_value(uint64_t value);
  /// Divides the bounds and the sum by `divisor`.
  [[nodiscard]] prometheus::ClientMetric collect_metric(double divisor) const;

 private:
  static constexpr size_t kBoundCount = 17;

  uint64_t first_bound_;
  std::array<std::atomic<uint64_t>, kBoundCount + 1> counts_{};
  std::atomic<uint64_t> sum_ = 0;
};

/// Returns only the series of each replica, for a client without rights in the initial log.
std::string format_replica_metrics(const NodeSummary& summary);

/// The Prometheus metrics of one node. All methods are thread-safe and take no lock.
class NodeMetrics {
 public:
  void record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency);
  void record_flush(Duration latency);
  void record_stage(CommitStage stage, Duration latency);
  /// `written_bytes` includes `growth_bytes`. `batch_bytes` is the size of the appended batches.
  void record_volume_flush(uint64_t written_bytes, uint64_t growth_bytes, uint64_t batch_bytes);

  /// Returns the recorded samples, the initial log's `status` and `summary` in the Prometheus text format.
  [[nodiscard]] std::string format_metrics(NodeStatus status, const NodeSummary& summary) const;

 private:
  static constexpr Duration kFirstLatencyBound = std::chrono::microseconds(125);

  struct StageHistogram {
    const char* name = nullptr;
    LockFreeHistogram latency{kFirstLatencyBound.count() / 8};
  };

  LockFreeHistogram commit_latency_{kFirstLatencyBound.count()};
  LockFreeHistogram flush_latency_{kFirstLatencyBound.count()};
  LockFreeHistogram batch_bytes_{128};
  LockFreeHistogram batch_commits_{1};
  std::atomic<uint64_t> volume_written_bytes_ = 0;
  std::atomic<uint64_t> volume_growth_bytes_ = 0;
  std::atomic<uint64_t> volume_batch_bytes_ = 0;
  /// Indexed by `CommitStage`.
  std::array<StageHistogram, 4> stages_{
      {{"sequencing"}, {"replication"}, {"flush_wait"}, {"flush_to_handler"}}};
};

}  // namespace rwal
