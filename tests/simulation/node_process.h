#pragma once

#include "simulation/archive_driver.h"
#include "simulation/catalog_driver.h"
#include "simulation/storage_driver.h"
#include "simulation/volume_driver.h"

namespace rwal::simulation {

/// One incarnation of a node: the production `Node`, wired to the simulated ports.
class NodeProcess final : public Process,
                          private RecordStorePort,
                          private ArchiveProvider,
                          private ReplicaObserver {
 public:
  /// `handle_exit` runs when the process ends by itself, and must call `kill`.
  NodeProcess(World& world, size_t host_index, const ReplicaOptions& options, SimulatedDisk& disk,
              const Action& handle_exit);

  void start();
  void kill();
  void request_shutdown();
  [[nodiscard]] NodeStatus get_status(const SimulatedLog& log) const;
  [[nodiscard]] bool are_catalog_replicas_idle() const;
  /// Returns true if the node had completed its start when its first read of the archive's mark succeeded.
  [[nodiscard]] bool has_started_before_mark_read() const { return has_started_before_mark_read_; }

  [[nodiscard]] LogPosition get_durable_end() const { return storage_.get_durable_end(); }

  void send_with_priority(ConnectionId connection, const Message& message, SendPriority priority) override;
  void handle_message(ConnectionId connection, Message message) override;
  void handle_disconnect(ConnectionId connection) override { node_.handle_disconnect(connection); }

 private:
  void begin_events() override { node_.begin_events(world_.get_time()); }
  void finish_events() override;
  void execute_operations(size_t lane, std::vector<RecordOperation> operations) override;
  void poll_records(RecordPoll poll) override;
  void read_archive_mark(ReplicaId replica, LogId log_id) override;
  std::unique_ptr<ArchivePort> open_port(ReplicaId replica, const ReplicaOptions& options) override;
  void log_event(Severity severity, std::string_view message) override;
  void record_committed_batch(uint64_t /*byte_count*/, uint64_t /*commit_count*/,
                              Duration /*latency*/) override {}

  NodeEnvironment create_environment();
  void count_ticks();
  void schedule_wakeup();
  void schedule_catalog_poll();
  /// Remembers the log of `connection` if `message` is its hello.
  void record_hello(ConnectionId connection, const Message& message);
  /// Requires that an extra tick of a random idle replica has no output, which would show a lost wake-up.
  void check_idle_replica();

  World& world_;
  std::string name_;
  Action handle_exit_;
  bool has_read_mark_ = false;
  bool has_started_before_mark_read_ = false;
  StorageDriver storage_;
  ArchiveDriver archive_;
  VolumeDriver volume_;
  CatalogDriver catalog_;
  const bool has_volume_ = world_.scenario.volume_options.node_budget > 0;
  std::map<ConnectionId, SimulatedLog*> connection_logs_;  ///< Null for a connection of the whole node.
  uint64_t catalog_generation_ = 0;
  bool is_in_extra_tick_ = false;
  NodeLoad::TickCounts tick_counts_;  ///< Those that are in the world's counters.
  Node node_;
  TimePoint wakeup_time_ = TimePoint::max();  ///< Of the earliest scheduled round.
};

}  // namespace rwal::simulation
