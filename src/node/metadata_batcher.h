#pragma once

#include <array>
#include <set>

#include "node/node_environment.h"
#include "replica/replica.h"

namespace rwal {

/// Combines the etcd requests of all replicas of a node. Each log keeps its own record, comparison and
/// result, and each read starts after its request. One poll each second finds the changed records, and tests
/// that etcd accepts writes. See journal/batched-epoch-changes.md.
class MetadataBatcher {
 public:
  /// Returns the replica, ready for its `handle_` calls.
  using ReplicaWaker = std::function<Replica*(ReplicaId)>;

  MetadataBatcher(const TimePoint& now, RecordStorePort& store, ReplicaWaker wake_replica)
      : now_(now), store_(store), wake_replica_(std::move(wake_replica)) {}

  /// The port must not outlive this object. Destroying it discards the results of its requests.
  std::unique_ptr<MetadataPort> open_port(ReplicaId replica, const ReplicaOptions& options);

  /// While `is_held`, the swaps of catalog logs stay queued.
  void hold_catalog_swaps(bool is_held) { holds_catalog_swaps_ = is_held; }
  /// Ends a round. Sends the queued requests on the idle lanes.
  void dispatch_requests();
  void handle_results(size_t lane, const RecordResults& results);
  void handle_poll_result(const Result<RecordChanges>& changes);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  class Port;

  /// The requests that one operation answers. Zero stands for none.
  struct Recipient {
    ReplicaId replica = 0;
    uint64_t request_id = 0;
    uint64_t check_id = 0;
  };

  /// Divides `queued_requests_` among the idle lanes.
  void dispatch_epoch_requests();
  /// Returns those of `queued_requests_` that are not held, the most urgent first.
  [[nodiscard]] std::vector<Port*> list_due_requests() const;
  /// Sends the operations of the first `max_count` ports of `queue`.
  void send_batch(size_t lane, const std::vector<Port*>& queue, size_t max_count);
  void start_poll();
  void deliver_check_result(Port& port, const Result<MetadataReply>& reply);
  [[nodiscard]] std::vector<Port*> list_ports(const std::set<ReplicaId>& replicas) const;
  [[nodiscard]] bool is_check_lane_idle() const { return !is_polling_ && lanes_[kRecordCheckLane].empty(); }

  const TimePoint& now_;
  RecordStorePort& store_;
  const ReplicaWaker wake_replica_;
  /// The ports that have made a request. Their replicas have started.
  std::map<ReplicaId, Port*> ports_;
  std::set<ReplicaId> queued_requests_;
  std::set<ReplicaId> queued_checks_;
  std::array<std::vector<Recipient>, kRecordLaneCount> lanes_;  ///< Empty while a lane is idle.
  uint64_t last_check_id_ = 0;
  bool holds_catalog_swaps_ = false;

  bool is_polling_ = false;
  TimePoint poll_time_;  ///< The start of the current poll, or else of the next one.
  TimePoint write_probe_time_;
  ReplicaId polled_replica_ = 0;
  RecordCursor cursor_;
  std::optional<Error> poll_error_;
  uint64_t slow_poll_count_ = 0;  ///< Consecutive ones.
  Duration poll_duration_{};
};

}  // namespace rwal
