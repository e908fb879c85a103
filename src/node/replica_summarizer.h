#pragma once

#include <deque>

#include "node/node_service.h"

namespace rwal {

/// Collects the state of a node's replicas, a few in each round, so that monitoring delays no commit.
class ReplicaSummarizer {
 public:
  using Filter = std::function<bool(const HostedReplica&)>;
  using Callback = std::function<void(NodeSummary)>;

  ReplicaSummarizer(const NodeContext& context, const ClusterOptions& options)
      : context_(context), options_(options) {}

  /// The summary has the started replicas that `filter` accepts.
  void request_summary(Filter filter, Callback callback) {
    jobs_.push_back({std::move(filter), std::move(callback)});
  }
  void advance();
  [[nodiscard]] bool is_idle() const { return jobs_.empty(); }

 private:
  struct Job {
    Filter filter;
    Callback callback;
    ReplicaId next_id = 0;
    NodeSummary summary;
  };

  ReplicaSummary summarize_replica(HostedReplica& hosted);

  const NodeContext& context_;
  const ClusterOptions& options_;
  std::deque<Job> jobs_;
};

}  // namespace rwal
