#pragma once

#include "server/volume_events.h"
#include "simulation/simulated_disk.h"
#include "storage/volume/volume.h"

namespace rwal::simulation {

/// Runs the production `Volume` for one node process, in place of the server's threads.
class VolumeDriver final : public VolumePort {
 public:
  /// `handle_failure` runs after an error that is fatal for the process.
  VolumeDriver(World& world, Process& process, Node& node, std::string name, SimulatedDisk& disk,
               Action handle_failure);
  ~VolumeDriver() override;

  /// Returns false if the process has ended.
  bool recover_volume();
  /// Call when the process has ended. Executes a random part of the flush in progress.
  void interrupt_flush();
  Result<std::vector<Batch>> read_store(ReplicaId replica, ReadRequest request);

  DiskPort& add_store(ReplicaId replica) override;
  void open_store(ReplicaId replica, const CatalogLog& log, RecoveryHandler& handler) override;
  void update_store(ReplicaId replica, const CatalogLog& log) override;
  void close_store(ReplicaId replica) override;
  void delete_store(LogId log_id, NodeProperties properties, Completion handle_result) override;
  void save_properties(NodeProperties properties, Completion handle_result) override;
  [[nodiscard]] const VolumeContents& get_initial_contents() const override { return initial_contents_; }
  void dispatch_commands() override;

 private:
  class StorePort;

  void start_flush();
  void finish_flush(TimePoint start_time);
  void start_store(ReplicaId replica, SimulatedLog& log, RecoveryHandler& handler);
  void schedule_maintenance();
  /// Returns true if `result` has no error. Otherwise it ends the process.
  bool check_result(const Result<void>& result);

  World& world_;
  Process& process_;
  Node& node_;
  const std::string name_;
  SimulatedDisk& disk_;
  const Action handle_failure_;
  std::unique_ptr<Volume> volume_;
  VolumeContents initial_contents_;
  std::map<ReplicaId, std::unique_ptr<StorePort>> ports_;
  std::vector<StoreCommand> commands_;
  std::vector<Action> tasks_;  ///< They run before the next flush, after `commands_` are submitted.
  std::deque<Completion> completions_;
  FlushDurationReporter duration_reporter_;
  bool is_flushing_ = false;
  bool is_growing_ = false;
};

}  // namespace rwal::simulation
