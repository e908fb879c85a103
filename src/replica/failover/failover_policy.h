#pragma once

#include <optional>
#include <string>

#include "replica/failover/feed_policy.h"
#include "replica/failover/replacement_backoff.h"
#include "replica/failover/slowness.h"
#include "replica/failover/trial_backoff.h"

namespace rwal {

/// An epoch that this node should lead.
struct EpochPlan {
  std::string cause;
  Member standby;
};

/// Decides when this node starts an epoch change, and with which standby. It affects availability only: any
/// decision is safe.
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
  void start_shutdown();

  [[nodiscard]] const std::optional<EpochPlan>& get_plan() const { return plan_; }
  [[nodiscard]] const std::optional<Handover>& get_handover() const { return handover_; }
  [[nodiscard]] LinkTrial get_trial_switchover() const { return switchover_backoff_.get_trial(); }
  [[nodiscard]] const SpareFeeds& get_spare_feeds() const { return spare_feeds_; }
  [[nodiscard]] std::vector<std::string> list_relayed_spares() const {
    return feed_policy_.list_relayed_spares();
  }
  /// Returns true if no time can change the decision, so that it needs no tick.
  [[nodiscard]] bool is_idle() const {
    return cause_.empty() && switchover_target_.empty() && !shutdown_deadline_;
  }
  [[nodiscard]] bool is_shutting_down() const { return shutdown_deadline_.has_value(); }
  [[nodiscard]] bool can_exit() const { return can_exit_; }

 private:
  /// A plan that takes effect when its cause has lasted for `delay`.
  struct Proposal {
    EpochPlan plan;
    Duration delay{};
    std::string successor;  ///< If not empty, this standby should lead the epoch.
    std::string suspect;    ///< If not empty, the plan is a trial that replaces this member for its link.
    /// The first part of `delay`, in which the primary withholds the batches of `plan.standby`. A spare
    /// receives no more than the standby has acknowledged, so only the burst that follows shows whether its
    /// link has more bandwidth. A link that has none needs as long again for it.
    Duration probe_duration{};
  };

  /// In ascending order. A lesser fault never blocks the replacement of a worse one.
  enum class FaultSeverity : uint8_t { kSlow, kNoSpace, kStalled };

  struct DiskFault {
    FaultSeverity severity;
    std::string_view description;
    Duration delay;
  };

  void update_backoffs(const ClusterView& view);
  /// Returns true if a probe of a spare's link is in progress or may start.
  [[nodiscard]] bool allows_probe(const std::string& cause) const;
  /// Withholds the batches of the proposed standby and then sends them. Extends `proposal.delay` until they
  /// arrive.
  void advance_probe(const ClusterView& view, Proposal& proposal);
  [[nodiscard]] Duration get_acknowledgment_timeout() const { return 4 * options_.failure_timeout; }
  [[nodiscard]] bool is_acknowledgment_overdue(const NodeView& member) const;
  [[nodiscard]] Result<void> check_switchover_target(const ClusterView& view, const std::string& node) const;
  [[nodiscard]] bool is_stall_overdue(const NodeView& member) const;
  /// Returns why `spare` would be a better member than `member`.
  [[nodiscard]] std::optional<DiskFault> find_disk_fault(const NodeView& member, const NodeView& spare,
                                                         bool is_spare_link_slow) const;
  [[nodiscard]] std::optional<Proposal> propose_as_primary(const ClusterView& view) const;
  [[nodiscard]] std::optional<Proposal> propose_standby_replacement(const ClusterView& view,
                                                                    const Member& member) const;
  [[nodiscard]] std::optional<Proposal> propose_handover(const ClusterView& view) const;
  /// Replaces a stalled member although the remaining nodes are slow, behind or without space.
  [[nodiscard]] std::optional<Proposal> propose_degraded_pair(const ClusterView& view) const;
  [[nodiscard]] std::optional<Proposal> propose_link_trial(const ClusterView& view) const;
  [[nodiscard]] std::optional<Proposal> propose_switchover(const ClusterView& view) const;
  [[nodiscard]] std::optional<Proposal> propose_takeover(const ClusterView& view) const;
  [[nodiscard]] std::optional<Proposal> propose_requested_takeover(const ClusterView& view,
                                                                   const NodeView& primary) const;
  /// Replaces a primary with a faulty disk that cannot hand over, because it reaches no partner of this node.
  [[nodiscard]] std::optional<Proposal> propose_unrequested_takeover(const ClusterView& view,
                                                                     const NodeView& primary) const;
  [[nodiscard]] std::string describe_missing_primary(const ClusterView& view) const;
  [[nodiscard]] bool is_handover_pending(const ClusterView& view) const;

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  FeedPolicy feed_policy_;
  std::optional<TimePoint> start_time_;
  std::string cause_;
  TimePoint cause_time_;
  uint64_t timeout_count_ = 0;
  std::optional<EpochPlan> plan_;
  std::optional<Handover> handover_;
  TrialBackoff standby_backoff_{now_};
  TrialBackoff switchover_backoff_{now_};
  SpareFeeds spare_feeds_;
  Epoch probe_epoch_;
  TimePoint probe_time_;
  ReplacementBackoff slow_disk_backoff_{now_, has_slower_disk};
  ReplacementBackoff stalled_disk_backoff_{now_, has_only_stalled_disk};
  BatchIndex commit_batch_index_;
  TimePoint acknowledgment_time_;  ///< When this node last committed a batch, or had none to commit.
  ReplacementBackoff acknowledgment_backoff_{
      now_,
      [this](const NodeView& member, const NodeView& /*spare*/) { return is_acknowledgment_overdue(member); },
      get_acknowledgment_timeout()};
  std::string switchover_target_;
  TimePoint switchover_deadline_;
  std::optional<TimePoint> shutdown_deadline_;
  bool can_exit_ = false;
};

}  // namespace rwal
