#pragma once

#include "simulation/engine/other_writer.h"

namespace rwal::simulation {

/// Runs the instances of one engine with random options, restarts those that end, and injects their faults.
class EngineSupervisor {
 public:
  EngineSupervisor(World& world, const std::string& name);

  void inject_fault();

  [[nodiscard]] EngineContext& get_context() { return context_; }
  [[nodiscard]] BalanceEngine* find_active_process(const BalanceEngine* excluded = nullptr) const;
  [[nodiscard]] bool has_started() const;
  /// Returns true if each instance with the engine's own prefix has applied the log through `lsn`.
  [[nodiscard]] bool has_reached(Lsn lsn) const;

 private:
  struct Instance {
    HostProcess::Options options;
    BalanceEngine* process = nullptr;
  };

  void add_instance(const std::string& instance, const std::string& commit_prefix);
  void start_instance(Instance& instance);
  void restart_ended_instances();
  /// Throws `Violation` unless the workload explains `reason`.
  void handle_end(const Instance& instance, const Error& reason);
  static bool is_active(const Instance& instance);

  World& world_;
  EngineContext context_;
  OtherWriter other_writer_{world_, context_};
  std::deque<BalanceEngine> processes_;
  std::vector<Instance> instances_;
};

}  // namespace rwal::simulation
