#pragma once

#include <map>
#include <queue>
#include <unordered_map>

#include "node/hosted_replica.h"
#include "replica/failover/node_health.h"
#include "replica/log/lease_links.h"
#include "replica/log/node_load.h"

namespace rwal {

/// Owns the replicas of a node, and runs their groups of events. A round visits only the replicas that have
/// an event or a due timer.
class ReplicaTable {
 public:
  ReplicaTable(const TimePoint& now, ConnectionTable& connections, const NodeEnvironment& environment,
               NodeHealth& health)
      : now_(now), connections_(connections), environment_(environment), health_(health) {}

  /// The first result is `kInitialReplicaId`.
  ReplicaId allocate_id() { return ++last_id_; }
  /// The new replica takes its name from any other. It gets no event before `start_replica`.
  HostedReplica& add_replica(ReplicaId id, ReplicaOptions options, ReplicaPorts ports);
  void start_replica(HostedReplica& hosted, const OpenedStore& store);
  /// Closes the replica's connections, and destroys it. Not during `finish_events`.
  void remove_replica(ReplicaId id);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] HostedReplica* find_replica(ReplicaId id) const { return id_index_.get_or_default(id); }
  [[nodiscard]] HostedReplica* find_by_name(const std::string& log_name) const;
  [[nodiscard]] NodeHealth& get_health() const { return health_; }
  [[nodiscard]] LeaseLinks& get_lease_links() { return lease_links_; }
  /// In the order of their creation.
  [[nodiscard]] const std::map<ReplicaId, std::unique_ptr<HostedReplica>>& get_replicas() const {
    return replicas_;
  }

  [[nodiscard]] const NodeLoad& get_load() const { return load_; }
  /// Returns the number of replicas that have had an event recently.
  [[nodiscard]] int64_t get_active_count() const { return load_.get_active_count(); }
  /// Returns true if so many replicas are active that the state of each leaves the CPU cache between events.
  [[nodiscard]] bool needs_preloading() const { return load_.get_active_count() > 2; }
  /// These replicas, if they exist, are about to get the result of a flush.
  void preload_flush_results(std::span<const ReplicaId> ids);

  /// Begins the group of events of a started replica, unless it has begun in this round.
  Replica& wake_replica(HostedReplica& hosted) {
    Replica& replica = wake_commit_path(hosted);
    replica.begin_events(now_);
    return replica;
  }
  /// Like `wake_replica`, for the events of `Replica::begin_commit_events`.
  Replica& wake_commit_path(HostedReplica& hosted) {
    if (!hosted.is_ready_) {
      begin_group(hosted);
      if (hosted.replica_->is_tick_overdue()) resume_replica(hosted);
    }
    return *hosted.replica_;
  }
  /// Calls `deliver(Replica&)` for an event that only reports durable batches, here or on a follower. Most
  /// leave nothing to do at the end of the round.
  void deliver_progress(HostedReplica& hosted, const auto& deliver) {
    const bool was_ready = hosted.is_ready_;
    deliver(wake_commit_path(hosted));
    // A replica without a next tick needs `finish_group` to schedule one.
    if (was_ready || hosted.tick_time_ == TimePoint::max() || ready_replicas_.back() != &hosted ||
        !hosted.replica_->try_finish_progress())
      return;
    hosted.is_ready_ = false;
    ready_replicas_.pop_back();
  }
  /// Like `wake_replica`. The group also ends with a tick.
  Replica& request_tick(HostedReplica& hosted);

  /// Runs the due ticks, and finishes the group of each woken replica.
  void finish_events();
  /// Can be earlier than necessary.
  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min(timers_.empty() ? TimePoint::max() : timers_.top().first, lease_links_.get_deadline());
  }

 private:
  using Timer = std::pair<TimePoint, ReplicaId>;

  void begin_group(HostedReplica& hosted) {
    hosted.is_ready_ = true;
    load_.record_event(now_, hosted.load_period_end_);
    hosted.replica_->begin_commit_events(now_);
    ready_replicas_.push_back(&hosted);
  }
  void wake_due_replicas();
  /// After the end of a `LeaseLink`, the replicas of its leases need ticks again.
  void wake_timed_replicas();
  /// Brings the timers of an idle replica up to date, before the event that has woken it.
  void resume_replica(HostedReplica& hosted);
  void run_tick(HostedReplica& hosted);
  /// For the ready replicas from `start_index` on.
  void preload_groups(size_t start_index);
  void finish_group(HostedReplica& hosted);
  void update_timer(HostedReplica& hosted);

  const TimePoint& now_;
  ConnectionTable& connections_;
  const NodeEnvironment& environment_;
  NodeHealth& health_;
  NodeLoad load_;
  LeaseLinks lease_links_;
  ReplicaId last_id_ = 0;
  std::map<ReplicaId, std::unique_ptr<HostedReplica>> replicas_;
  IdMap<HostedReplica*> id_index_;
  std::unordered_map<std::string, HostedReplica*> name_index_;
  std::vector<HostedReplica*> ready_replicas_;
  Preloader preloader_;
  /// An entry is valid if it has its replica's `timer_time_`. A later deadline leaves the entry unchanged, so
  /// a busy replica rarely changes the heap.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::optional<Duration> unix_time_offset_;  ///< Read at most once in each round.
};

}  // namespace rwal
