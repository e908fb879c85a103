#pragma once

#include <optional>

#include "node/connection_table.h"
#include "node/log_traffic.h"
#include "node/node_environment.h"
#include "replica/replica.h"

namespace rwal {

class ReplicaTable;

/// The ports of one replica, apart from the network and the observer.
struct ReplicaPorts {
  DiskPort* storage = nullptr;
  std::unique_ptr<MetadataPort> metadata;
  ArchivePort* archive = nullptr;
  /// What `archive` refers to, if the replica owns it.
  std::unique_ptr<ArchivePort> owned_archive;
};

/// A `Replica`, with the adapters that attach it to its node.
class alignas(Preloader::kLineBytes) HostedReplica final : public ConnectionOwner, private ReplicaObserver {
 public:
  HostedReplica(ReplicaId id, ReplicaOptions options, ReplicaPorts ports, ReplicaTable& table,
                ConnectionTable& connections, ReplicaObserver& observer);
  ~HostedReplica() override { replica_.reset(); }

  [[nodiscard]] ReplicaId get_id() const { return id_; }
  [[nodiscard]] const std::string& get_log_name() const { return log_name_; }
  [[nodiscard]] LogId get_log_id() const { return log_id_; }
  /// False while the store is being opened. Another thread may then use the replica.
  [[nodiscard]] bool is_started() const { return is_started_; }
  /// For queries. Events go through `ReplicaTable::wake_replica`.
  [[nodiscard]] const Replica& get_replica() const { return *replica_; }
  [[nodiscard]] const LogTraffic& get_traffic() const { return traffic_; }
  [[nodiscard]] RecoveryHandler& get_recovery_handler() { return replica_->get_recovery_handler(); }

  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override;
  void preload_message(Preloader& preloader, ConnectionId connection, const Message& message) override;
  void handle_output_space() override;
  [[nodiscard]] bool is_client(ConnectionId connection) const override {
    return replica_->is_client(connection);
  }

 private:
  friend class ReplicaTable;

  /// Loads what each event of the commit path uses, unless an earlier one of this round has done so.
  void preload_core(Preloader& preloader) const;
  void log_event(Severity severity, std::string_view message) override;
  void record_committed_batch(uint64_t byte_count, uint64_t commit_count, Duration latency) override;
  void record_stage(CommitStage stage, Duration latency) override { observer_.record_stage(stage, latency); }

  /// It is first, so that an event needs only one cache line of this object. It uses the later members.
  std::optional<Replica> replica_;
  ReplicaTable& table_;

  // The state of `ReplicaTable`.
  bool is_started_ = false;
  bool is_ready_ = false;                     ///< Its group of events has begun.
  TimePoint load_period_end_;                 ///< See `NodeLoad::record_event`.
  TimePoint tick_time_ = TimePoint::max();    ///< Of the next tick.
  TimePoint wakeup_time_ = TimePoint::max();  ///< Of the next group, unless an event comes first.
  TimePoint timer_time_ = TimePoint::max();   ///< Of its valid entry in the heap. At most `wakeup_time_`.

  ReplicaObserver& observer_;
  OwnerNetwork network_;
  const ReplicaId id_;
  const std::string log_name_;
  const LogId log_id_;
  const ReplicaPorts ports_;
  LogTraffic traffic_;
};

}  // namespace rwal
