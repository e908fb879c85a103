#pragma once

#include "node/node.h"
#include "simulation/simulated_disk.h"
#include "storage/log/log_store.h"

namespace rwal::simulation {

/// The process to which a port delivers its results.
struct PortOwner {
  World& world;
  Process& process;
  Node& node;
  ReplicaId replica = kInitialReplicaId;

  /// Only in an event of `process`.
  [[nodiscard]] Replica& wake_replica() const { return *node.wake_replica(replica); }
};

LogStoreOptions draw_store_options(World& world);

/// Runs the production `LogStore` for one node process, in place of the server's storage threads.
class StorageDriver final : public DiskPort {
 public:
  /// `handle_failure` runs after an error that is fatal for the process.
  StorageDriver(const PortOwner& owner, std::string node, SimulatedDisk& disk, Action handle_failure)
      : owner_(owner), node_(std::move(node)), disk_(disk), handle_failure_(std::move(handle_failure)) {}

  /// Recovers the store into the node and starts it.
  void start_node();
  /// Call when the process has ended. Executes a random part of the file operations in progress.
  void interrupt_commands();
  Result<std::vector<Batch>> read_store(const ReadRequest& request);
  [[nodiscard]] LogPosition get_durable_end() const { return store_->get_state().durable_end; }

  void submit_command(StorageCommand command) override;
  void read_batches(uint64_t read_id, const ReadRequest& request) override;
  void repair_range(const DamagedRange& range, std::vector<Batch> batches) override;
  void prewrite_segment(uint64_t max_bytes) override;
  void scrub_extent() override;

 private:
  void schedule_commands();
  void execute_commands(TimePoint start_time);
  /// `run_step` returns true if it has prewritten.
  void schedule_maintenance(std::function<Result<bool>()> run_step);
  void report_state(uint64_t command_count, Duration flush_duration = {});
  void fail_process(const Error& error);

  PortOwner owner_;
  std::string node_;
  SimulatedDisk& disk_;
  Action handle_failure_;
  std::unique_ptr<LogStore> store_;
  std::vector<StorageCommand> commands_;
  size_t started_count_ = 0;  ///< The prefix of `commands_` that the disk is working on.
};

}  // namespace rwal::simulation
