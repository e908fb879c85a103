#include "simulation/engine/engine_simulation.h"

#include "simulation/engine/engine_supervisor.h"
#include "simulation/fault_injector.h"

namespace rwal::simulation {
namespace {

void require_engine_progress(Cluster& cluster, const EngineContext& engine, std::string_view failure) {
  const TimePoint start_time = cluster.world.get_time();
  cluster.wait_until(fmt::format("{}: engine={}", failure, engine.name),
                     [&] { return engine.progress_time > start_time; });
}

void require_takeover_after_deadlock(Cluster& cluster, const EngineSupervisor& engine) {
  BalanceEngine* const process = engine.find_active_process();
  if (process == nullptr) return;
  process->deadlock_engine();
  cluster.world.count_event("engine.deadlock");
  cluster.wait_until("engine_takeover: a deadlocked instance keeps the lease",
                     [&] { return engine.find_active_process(process) != nullptr; });
  // Until its restart, its consumer retains the log.
  if (process->is_running()) process->terminate();
}

void run_engine_phases(World& world) {
  prepare_world(world);
  Cluster cluster(world);
  std::array<EngineSupervisor, 2> engines{{{world, "wallet"}, {world, "wallet-eu"}}};
  const auto set_writer_load = [&](bool is_enabled) {
    for (WriterClient& writer : cluster.writers) writer.set_load_enabled(is_enabled);
  };
  // The log must still have lsn 1 when the instances register. It records no prefix for commits before the
  // first takeover.
  set_writer_load(false);
  for (const EngineSupervisor& engine : engines)
    cluster.wait_until("engine_start: an instance has no consumer, or none is active",
                       [&] { return engine.has_started(); });
  set_writer_load(true);
  for (EngineSupervisor& engine : engines) engine.get_context().is_load_enabled = true;

  FaultInjector injector(cluster);
  for (uint64_t count = world.random.draw_integer(5, 20); count > 0; --count) {
    world.scheduler.run_for(world.random.draw_duration(20ms, 1s));
    engines.at(world.random.draw_index(engines.size())).inject_fault();
  }
  injector.heal();

  for (EngineSupervisor& engine : engines) engine.get_context().is_load_enabled = false;
  set_writer_load(false);
  for (EngineSupervisor& engine : engines) {
    cluster.wait_until("engine_convergence: an instance does not reach the end of the log",
                       [&] { return engine.has_reached(world.history.get_commit_lsn()); });
    // A pipelined engine resets after each commit of another writer that it applies, so those can starve it.
    engine.get_context().is_other_writer_enabled = !engine.get_context().core_options.is_pipelined;
    engine.get_context().is_load_enabled = true;
    require_engine_progress(cluster, engine.get_context(), "engine_progress: no transaction is acknowledged");
    require_takeover_after_deadlock(cluster, engine);
    require_engine_progress(cluster, engine.get_context(), "engine_progress: none after the takeover");
    engine.get_context().is_load_enabled = false;
  }
}

}  // namespace

SimulationResult run_engine_simulation(uint64_t seed, TraceSink trace_sink) {
  Random random(seed);
  Scenario scenario = draw_scenario(random);
  // The faults of an archive destroy commits that an instance may need.
  scenario.has_archive = false;
  return run_world(seed, std::move(trace_sink), scenario, run_engine_phases);
}

std::vector<std::string> list_missing_engine_events(const Counters& counters) {
  std::vector<std::string> names{"engine.acknowledged",
                                 "engine.applied_while_active",
                                 "engine.deadlock",
                                 "engine.ended.invalid_argument",
                                 "engine.ended.writer_fenced",
                                 "engine.eviction",
                                 "engine.read_confirmed",
                                 "engine.read_refused",
                                 "engine.refused",
                                 "engine.reset",
                                 "engine.resolved_after_reset",
                                 "engine.takeover"};
  std::erase_if(names, [&](const std::string& name) { return counters.contains(name); });
  return names;
}

}  // namespace rwal::simulation
