#pragma once

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "replica/failover/failover_policy.h"
#include "replica/replication/record_monitor.h"

namespace rwal {

/// The only writer of etcd's record. Reads the fence at start, and runs the five steps of an epoch change
/// with this node as the candidate: reserve, fence, select, synchronize, activate. spec/epoch_change.pml
/// models them.
class EpochChange {
 public:
  EpochChange(const ReplicaOptions& options, const TimePoint& now, const Membership& membership,
              Network& network, MetadataPort& metadata, ReplicaObserver& observer, const Retention& retention,
              const LocalLog& log, PeerTable& peers, Replicator& replicator, const RecordMonitor& monitor)
      : options_(options),
        now_(now),
        membership_(membership),
        network_(network),
        metadata_(metadata),
        observer_(observer),
        retention_(retention),
        log_(log),
        peers_(peers),
        replicator_(replicator),
        monitor_(monitor) {}

  /// Starts, continues or abandons an attempt. `plan` is the policy's current decision.
  void advance(const std::optional<EpochPlan>& plan);
  void handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& result);
  void handle_fenced(const Fenced& reply);

  /// Returns true from the reservation until the activation.
  [[nodiscard]] bool is_candidate() const { return attempt_ && attempt_->step != Step::kReserve; }
  /// Returns true if it needs no tick until an event or a plan arrives.
  [[nodiscard]] bool is_idle() const {
    return !attempt_ && (had_leader_ || (replicator_.has_started() && !replicator_.is_running()));
  }
  /// See `Topology::next_address`.
  [[nodiscard]] const std::string& get_next_address() const { return next_address_; }
  /// See `Heartbeat::timeout_counts`.
  [[nodiscard]] std::map<std::string, uint64_t> get_timeout_counts() const;
  [[nodiscard]] Role get_role() const {
    return replicator_.is_running() && is_candidate() ? Role::kCandidate : replicator_.get_role();
  }

 private:
  enum class Step : uint8_t { kReserve, kFence, kSynchronize, kActivate };

  struct Attempt {
    EpochPlan plan;
    /// As written by the reservation.
    EpochRecord record;
    bool uses_cached_record = false;
    int64_t revision = 0;
    Step step = Step::kReserve;
    std::vector<Fenced> replies;
    BatchIndex synchronized_index;
    /// When each step began.
    TimePoint reservation_time;
    TimePoint fence_time;
    TimePoint synchronization_time;
    TimePoint activation_time;
    TimePoint progress_time;
  };

  void advance_attempt(const std::optional<EpochPlan>& plan);
  void read_record();
  void update_priority();
  void update_next_address();
  uint64_t start_request();
  /// Fails unless this node may act on `reply`. Stops the node if the record excludes it.
  Result<MetadataReply> accept_reply(Result<MetadataReply> reply);
  [[nodiscard]] bool has_continuous_peer(const EpochRecord& record) const;
  void handle_read_record(const MetadataReply& reply);

  /// Returns the monitor's record if this node knows of no later change, or null.
  [[nodiscard]] const MetadataReply* find_cached_record() const;
  void reserve_epoch(const MetadataReply& current, const EpochPlan& plan, bool is_cached);
  void fence_members(const MetadataReply& reply);
  void select_log();
  [[nodiscard]] Result<void> check_selected_log() const;
  void activate_if_synchronized();
  void request_activation();
  void finish_activation(const Result<MetadataReply>& reply);

  /// Returns why the attempt cannot succeed, or an empty string.
  [[nodiscard]] std::string find_abort_reason() const;
  /// Returns true if commits wait for the standby's catch-up, and `alternative` needs a much shorter one.
  [[nodiscard]] bool is_catch_up_avoidable(const Member& alternative) const;
  [[nodiscard]] bool is_overdue() const;
  [[nodiscard]] bool is_in_own_rack(const Member& standby) const;
  /// Extends an overdue synchronization while a batch is in transit, and otherwise counts the timeout.
  void handle_synchronization_timeout();
  void abandon_attempt(std::string_view reason);
  void delay_next_attempt(Duration delay);

  const ReplicaOptions& options_;
  const TimePoint& now_;
  const Membership& membership_;
  Network& network_;
  MetadataPort& metadata_;
  ReplicaObserver& observer_;
  const Retention& retention_;
  const LocalLog& log_;
  PeerTable& peers_;
  Replicator& replicator_;
  const RecordMonitor& monitor_;
  std::mt19937_64 random_{options_.random_seed};

  uint64_t request_id_ = 0;
  bool is_request_pending_ = false;
  KnownEpochs known_epochs_;  ///< When the pending request was sent.
  /// A record that was read in this group of events, for `advance` to reserve against.
  std::optional<MetadataReply> current_record_;
  Epoch seen_reserved_epoch_;
  TimePoint attempt_time_;
  TimePoint refresh_time_;
  bool had_leader_ = false;  ///< At the last `advance`, which may be long ago. A primary is its own leader.
  TimePoint sample_time_;
  uint64_t sample_offset_ = 0;  ///< The end of the log at `sample_time_`.

  std::optional<std::string>
      assigned_address_;  ///< Absent before the first record, and empty if it has none.
  std::string next_address_;

  std::optional<Attempt> attempt_;
  /// Doubles with each consecutive failure, so that an attempt can outlast slow disks.
  int timeout_multiplier_ = 1;
  std::map<std::string, uint64_t> timeout_counts_;
  Epoch timeout_epoch_;  ///< The epoch that was active during `timeout_counts_`.
};

}  // namespace rwal
