#pragma once

#include <vector>

#include "simulation/faults.h"

namespace rwal::simulation {

/// Injects a random mix of the faults that the design tolerates, at random times and during epoch changes.
class FaultInjector {
 public:
  explicit FaultInjector(Cluster& cluster);

  /// Injects no further fault, and ends those in progress.
  void heal();

 private:
  /// The state of a log when one of its disks lost data.
  struct LostCopy {
    const SimulatedLog* log;
    Epoch reserved_epoch;
    Lsn commit_lsn;
  };

  void schedule_fault();
  void aim_at_epoch_change(size_t candidate_index);
  void aim_at_truncation(const ActiveEpoch& active);
  void inject_fault(const Fault& fault, NodeHost& host);
  void inject_random_fault(NodeHost& host);
  NodeHost& draw_host();
  [[nodiscard]] bool are_copies_restored() const;
  [[nodiscard]] bool is_copy_restored(const LostCopy& copy) const;

  Cluster& cluster_;
  World& world_;
  std::vector<size_t> fault_indexes_;  ///< Each occurs as often as its weight in this seed.
  Duration max_fault_interval_;
  double aim_probability_;
  /// The node whose disk has lost data. No other disk loses any until the cluster has restored its copies.
  NodeHost* damaged_host_ = nullptr;
  std::vector<LostCopy> lost_copies_;
  bool is_healed_ = false;
};

}  // namespace rwal::simulation
