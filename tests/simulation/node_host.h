#pragma once

#include <memory>
#include <set>

#include "simulation/node_process.h"

namespace rwal::simulation {

/// A machine with one disk and a supervisor that restarts its node `downtime` after each exit.
class NodeHost {
 public:
  NodeHost(World& world, std::string node);

  void kill_process(Duration downtime);
  void cut_power(Duration downtime);
  /// Kills the process or cuts the power in the middle of one of the next storage calls.
  void crash_at_file_operation(Duration downtime);
  void request_shutdown(Duration downtime);
  void pause_process(Duration duration);
  /// Changes the address of every node in the configuration of the next process.
  void set_address_suffix(std::string suffix) { address_suffix_ = std::move(suffix); }
  /// Omits `peers` from the configuration of the next process.
  void set_unlisted_peers(std::set<std::string> peers) { unlisted_peers_ = std::move(peers); }
  /// Resumes or restarts the node, and ends the disk's temporary faults.
  void heal();

  /// Returns the status of a starting node while no process runs.
  [[nodiscard]] NodeStatus get_status() const { return get_status(world_.initial_log); }
  [[nodiscard]] NodeStatus get_status(const SimulatedLog& log) const;
  [[nodiscard]] bool are_catalog_replicas_idle() const {
    return process_ != nullptr && process_->are_catalog_replicas_idle();
  }
  [[nodiscard]] bool has_started_before_mark_read() const {
    return process_ != nullptr && process_->has_started_before_mark_read();
  }
  /// Returns false from a disk fault until a copy of the disk recovers the running node's whole log.
  bool is_log_intact();
  [[nodiscard]] const std::string& get_node() const { return node_; }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] SimulatedDisk& get_disk() { return disk_; }
  [[nodiscard]] size_t get_process_count() const { return processes_.size(); }

 private:
  void start_process();
  void handle_exit();

  World& world_;
  std::string node_;
  std::string address_suffix_;
  std::set<std::string> unlisted_peers_;
  size_t index_;
  SimulatedDisk disk_;
  std::vector<std::unique_ptr<NodeProcess>> processes_;
  NodeProcess* process_ = nullptr;  ///< The running one.
  uint64_t restart_id_ = 0;         ///< Only the restart that was scheduled last takes place.
  std::optional<Duration> exit_downtime_;
};

}  // namespace rwal::simulation
