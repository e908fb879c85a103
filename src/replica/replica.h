#pragma once

#include <memory>
#include <optional>

#include "replica/log/environment.h"
#include "replica/log/problem_registry.h"
#include "replica/log/record_check.h"
#include "replica/log/replica_options.h"
#include "replica/service/certificate_state.h"

namespace rwal {

/// One replica of one log as a deterministic state machine: no I/O, no clock, no threads. Not thread-safe.
///
/// The owner recovers the store into `get_recovery_handler()`, calls `start`, and then delivers events in
/// groups: `begin_events`, any number of `handle_` calls, `finish_events`.
class Replica {
 public:
  Replica(ReplicaOptions options, ReplicaEnvironment environment);
  ~Replica();

  RecoveryHandler& get_recovery_handler();
  /// Adds the problems that only the owner can detect to the status.
  void add_problem_source(ProblemSource source);
  void start(TimePoint now, const StorageState& storage, std::optional<TailDamage> tail_damage);

  /// `now` never decreases. A group may begin repeatedly, with the same `now`.
  void begin_events(TimePoint now);
  /// Begins a cheaper group. Call `begin_events` too before any event but `SubmitCommits`, `StreamBatches`,
  /// `StreamAck`, `LogProgress`, `handle_durable_progress` and `handle_tick`.
  void begin_commit_events(TimePoint now);
  /// Forms one batch from the commits of the group, ships batches and sends confirmations.
  void finish_events();
  /// Replaces `finish_events` for a group with only `handle_durable_progress`, a `StreamAck` or a
  /// `LogProgress`, if that needs at most a follower's acknowledgment. The tick delay and the deadline are
  /// then unchanged. Otherwise returns false, and the group continues.
  bool try_finish_progress();

  /// Replaces `ReplicaOptions::unix_time_offset`. Call it before each tick, because the clock can step.
  void set_unix_time_offset(Duration offset);
  void handle_tick();
  /// The `NodeHealth` of this node or of a peer has changed. A tick must follow in the same group.
  void handle_health_change();
  /// For the initial log, once no node can run release 0.4 again: ends its periodic heartbeats, as soon as
  /// the node has sessions with its peers. Each peer still gets them until it has done the same.
  void start_reports();
  /// Submits a flush that shows whether the idle disk works.
  void probe_disk();
  void handle_message(ConnectionId connection, Message&& message);
  void handle_disconnect(ConnectionId connection);
  /// The next tick closes the connections of revoked certificates.
  void handle_certificate_state(CertificateState state);
  /// The next `command_count` commands are durable. Zero reports a change of `state` alone, such as damage.
  /// States must be delivered in the order in which they were taken.
  /// `flush_duration` is the time that the store needed for the `command_count` commands.
  void handle_storage_progress(uint64_t command_count, StorageState state, Duration flush_duration = {});
  void handle_durable_progress(uint64_t command_count, const DurableProgress& progress,
                               Duration flush_duration);
  void handle_read_result(uint64_t read_id, Result<std::vector<Batch>> batches);
  void handle_maintenance_result(bool has_prewritten);
  void handle_repair_result(const Result<void>& result);
  void handle_metadata_result(uint64_t request_id, const Result<MetadataReply>& reply);
  void handle_record_change();
  void handle_record_check_result(const Result<MetadataReply>& reply);
  void handle_archive_mark_result(const Result<std::optional<Supersession>>& mark);
  /// Checks that the archive still has the log's history, even if the log is idle.
  void request_archive_check();
  void handle_archive_result(uint64_t job_id, const ArchiveJobResult& result);
  /// See `FailoverPolicy::restore_preferred_pair`.
  Result<void> restore_preferred_pair();
  /// Starts to hand this node's role over, with a deadline. The process may exit once `can_exit` is true.
  void handle_shutdown_request();
  /// Replaces these two of the `ReplicaOptions` of a catalog log. A tick must follow in the same group.
  void update_placement(std::vector<NodeAddress> nodes, uint64_t log_budget);
  /// `epoch` must have been reserved. A tick must follow in the same group.
  void raise_fence(Epoch epoch);
  /// A departing replica hands its role over and takes no other, as before a shutdown.
  void set_departing(bool is_departing);

  /// Loads what each event of the commit path uses.
  void preload_core(Preloader& preloader) const;
  /// These three follow `preload_core`. They load what `handle_message`, `handle_durable_progress` and
  /// `finish_events` use in addition.
  void preload_message(Preloader& preloader, ConnectionId connection, const Message& message) const;
  void preload_flush_result(Preloader& preloader) const;
  void preload_group_end(Preloader& preloader) const;
  /// Loads what a progress tick and the end of its group use.
  void preload_tick(Preloader& preloader) const;

  /// Returns the longest time from this group to the next `handle_tick`, or `Duration::max()` for an idle
  /// replica. Any group can shorten it.
  [[nodiscard]] Duration get_tick_delay() const;
  /// Returns true if the replica has been idle. It then needs a group with only a tick before any other
  /// event.
  [[nodiscard]] bool is_tick_overdue() const;
  /// Returns null unless `node` is a peer.
  [[nodiscard]] const std::string* find_peer_address(const std::string& node) const;
  /// See `PeerTable::list_monitored_nodes`.
  [[nodiscard]] AddressMap list_monitored_nodes() const;
  /// The owner should run a group of events, possibly empty, by this time.
  [[nodiscard]] TimePoint get_next_deadline() const;
  /// Returns true if the node has admitted `connection` as a client.
  [[nodiscard]] bool is_client(ConnectionId connection) const;
  /// Fails with kPermissionDenied if the certificate is revoked, or is that of a removed node.
  [[nodiscard]] Result<void> authorize_client(const ClientOrigin& origin) const;
  [[nodiscard]] bool can_exit() const;
  /// Returns true if `node` is a member of the last active epoch that this replica knows.
  [[nodiscard]] bool is_member(const std::string& node) const;
  [[nodiscard]] bool is_synchronized() const;
  /// See `NodeStatus::held_bytes`.
  [[nodiscard]] uint64_t get_held_bytes() const;
  /// Returns true if a `SealRecord` of this log is committed.
  [[nodiscard]] bool is_sealed() const;
  [[nodiscard]] RemovalState get_removal_state() const;
  /// Returns true if the replica is running, and has flushed the batch that ends at `position`, or released
  /// it.
  [[nodiscard]] bool has_durable_position(const LogPosition& position) const;
  [[nodiscard]] Role get_role() const;
  [[nodiscard]] NodeStatus get_status() const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace rwal
