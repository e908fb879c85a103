#pragma once

#include "replica/failover/diagnosis.h"
#include "replica/failover/symptom_backoff.h"
#include "replica/failover/throughput_monitor.h"

namespace rwal {

/// An epoch that this node should lead.
struct EpochPlan {
  std::string cause;
  Member standby;
};

/// Decides when this node starts an epoch change, and with which standby. It affects availability only: any
/// decision is safe. `Diagnosis` lists the symptoms, `select_pair` finds the remedy of each, and
/// `SymptomBackoff` tells which are due. See journal/pair-selection.md.
class FailoverPolicy {
 public:
  FailoverPolicy(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
                 ReplicaObserver& observer)
      : options_(options), now_(now), membership_(membership), feed_policy_(options, now, observer) {}

  /// Recomputes the plan, the handover and the feeds of the spares.
  void evaluate(const ClusterView& view);
  /// On the primary. An empty `node` selects the standby. Returns the target.
  Result<std::string> select_switchover_target(const ClusterView& view, const std::string& node) const;
  void start_switchover(const std::string& target);
  /// On the primary. Starts to move the roles to the first two nodes of the placement. Fails unless both are
  /// healthy and not much slower than the members. The next primary continues only if it is called there too.
  Result<void> restore_preferred_pair(const ClusterView& view);
  void start_shutdown();
  void cancel_shutdown() { shutdown_deadline_.reset(); }

  /// During this node's epoch change, it has the standby that the node would choose now.
  [[nodiscard]] const std::optional<EpochPlan>& get_plan() const { return plan_; }
  [[nodiscard]] const std::optional<Handover>& get_handover() const { return handover_; }
  [[nodiscard]] const SpareFeeds& get_spare_feeds() const { return feed_policy_.get_feeds(); }
  [[nodiscard]] std::vector<std::string> list_relayed_spares() const {
    return feed_policy_.list_relayed_spares();
  }
  /// Returns the latency that the members' flushes and their round trip cause without any queue.
  [[nodiscard]] Duration get_base_latency() const { return base_latency_; }
  /// Returns true while commits that have waited for the last epoch change may remain.
  [[nodiscard]] bool is_draining_backlog() const { return backlog_rate_ > 0 && now_ < backlog_end_time_; }
  /// In bytes per second. A failure lowers the measured rate, but not the load.
  [[nodiscard]] double get_recent_rate() const {
    return std::max(throughput_.get_rate(), is_draining_backlog() ? backlog_rate_ : 0);
  }
  /// Returns true if no time can change the decision, so that it needs no tick.
  [[nodiscard]] bool is_idle() const {
    return !has_remedy_ && switchover_target_.empty() && !restores_preferred_pair_ && !shutdown_deadline_;
  }
  /// Returns true if a change is pending that nobody has requested.
  [[nodiscard]] bool has_fault_symptom() const {
    return has_remedy_ && membership_.active && switchover_target_.empty() && !restores_preferred_pair_;
  }
  [[nodiscard]] bool is_shutting_down() const { return shutdown_deadline_.has_value(); }
  [[nodiscard]] bool can_exit() const { return can_exit_; }

 private:
  void record_progress(const NodeView& self);
  [[nodiscard]] std::vector<Symptom> list_symptoms(const ClusterView& view) const;
  /// Returns how much longer slowness must last, because a passing load is as likely a cause as a fault.
  [[nodiscard]] Duration compute_load_delay(const ClusterView& view, SymptomKind kind,
                                            LinkLoad link_load) const;
  void add_switchovers(const ClusterView& view, NodePair members, Diagnosis& diagnosis) const;
  void apply_remedy(const ClusterView& view, const Symptom& symptom, NodePair pair);
  void update_acknowledgment_time(const ClusterView& view);
  /// Ends the backoff for links if only the replaced member's link stays slow.
  void evaluate_link_change(const ClusterView& view, NodePair members, bool is_link_slow);
  [[nodiscard]] Result<void> check_switchover_target(const ClusterView& view, const std::string& node) const;
  [[nodiscard]] Result<NodePair> find_preferred_pair(const ClusterView& view) const;
  [[nodiscard]] bool is_handover_pending(const ClusterView& view) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  FeedPolicy feed_policy_;
  SymptomBackoff backoff_{options_, now_};
  ThroughputMonitor throughput_{now_};
  std::optional<EpochPlan> plan_;
  std::optional<Handover> handover_;
  bool has_remedy_ = false;
  Duration base_latency_{};
  Epoch active_epoch_;
  double backlog_rate_ = 0;
  TimePoint backlog_end_time_;

  std::optional<TimePoint> start_time_;
  bool has_restarted_ = false;  ///< The replica had a log at `start_time_`.
  uint64_t timeout_count_ = 0;
  BatchIndex commit_batch_index_;
  /// Since when this primary has waited for its standby to acknowledge the batch after `commit_batch_index_`.
  std::optional<TimePoint> wait_time_;
  std::vector<std::string> slow_link_members_;  ///< When the pair last had a slow link.
  TimePoint slow_link_time_;
  TimePoint inconclusive_time_;  ///< When the link of none of them was last the slower one.
  std::string switchover_target_;
  bool restores_preferred_pair_ = false;
  TimePoint switchover_deadline_;
  std::optional<TimePoint> shutdown_deadline_;
  bool can_exit_ = false;
};

}  // namespace rwal
