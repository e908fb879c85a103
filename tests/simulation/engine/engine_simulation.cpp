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

void require_takeover_after_deadlock(Cluster& cluster, EngineSupervisor& engine) {
  BalanceEngine* const process = engine.find_active_process();
  if (process == nullptr) return;
  const LogChecker& log = cluster.world.log_checker;
  const bool expects_eviction =
      engine.get_context().eviction_timeout && log.get_format_version() >= kEngineFormatVersion;
  process->deadlock_engine();
  cluster.world.count_event("engine.deadlock");
  cluster.wait_until("engine_takeover: a deadlocked instance keeps the lease",
                     [&] { return engine.find_active_process(process) != nullptr; });
  if (!process->is_running()) return;
  // Without eviction, its consumer retains the log until its restart.
  if (!expects_eviction) return process->terminate();
  cluster.wait_until("engine_eviction: a deadlocked instance keeps its consumer", [&] {
    return !process->is_running() ||
           (process->has_final_checkpoint() &&
            !log.replay_consumers(BatchIndex{UINT64_MAX}).contains(process->get_consumer()));
  });
  if (process->is_running()) cluster.world.count_event("engine.eviction_after_deadlock");
}

void run_engine_phases(World& world) {
  prepare_world(world);
  Cluster cluster(world);
  std::array<EngineSupervisor, 2> engines{{{world, "wallet"}, {world, "wallet-eu"}}};
  const auto set_load = [&](bool is_enabled) {
    for (EngineSupervisor& engine : engines) engine.get_context().is_load_enabled = is_enabled;
    for (WriterClient& writer : cluster.writers) writer.set_load_enabled(is_enabled);
  };
  // The log must still have lsn 1 when the instances register. It records no prefix for commits before the
  // first takeover.
  set_load(false);
  for (const EngineSupervisor& engine : engines)
    cluster.wait_until("engine_start: an instance has no consumer, or none is active",
                       [&] { return engine.has_started(); });
  set_load(true);

  FaultInjector injector(cluster);
  for (uint64_t count = world.random.draw_integer(5, 20); count > 0; --count) {
    world.scheduler.run_for(world.random.draw_duration(20ms, 1s));
    engines.at(world.random.draw_index(engines.size())).inject_fault();
  }
  injector.heal();

  for (EngineSupervisor& engine : engines) {
    set_load(false);
    cluster.wait_until("engine_convergence: an instance does not reach the end of the log",
                       [&] { return engine.has_reached(world.history.get_commit_lsn()); });
    // A pipelined engine resets after each commit of another writer that it applies, so only those stop.
    EngineContext& context = engine.get_context();
    const bool is_pipelined = context.core_options.is_pipelined;
    const bool resets_after_any_commit = is_pipelined && context.core_options.commit_prefix.empty();
    set_load(!resets_after_any_commit);
    context.is_load_enabled = true;
    context.are_other_tagged_commits_enabled = !is_pipelined;
    context.are_other_similar_commits_enabled = !resets_after_any_commit;
    require_engine_progress(cluster, context, "engine_progress: no transaction is acknowledged");
    require_takeover_after_deadlock(cluster, engine);
    require_engine_progress(cluster, context, "engine_progress: none after the takeover");
    context.are_other_tagged_commits_enabled = context.are_other_similar_commits_enabled = true;
  }
}

}  // namespace

SimulationResult run_engine_simulation(uint64_t seed, TraceSink trace_sink) {
  Random random(seed);
  Scenario scenario = draw_scenario(random);
  // The faults of an archive destroy commits that an instance may need.
  scenario.has_archive = false;
  // An instance cannot take over unless two flushes fit in its `timeout`.
  scenario.max_flush_latency = std::min<Duration>(scenario.max_flush_latency, 10ms);
  scenario.node_options.max_generation_count += 16;  // Two for each writer of the engines.
  return run_world(seed, std::move(trace_sink), scenario, run_engine_phases);
}

std::vector<std::string> list_missing_engine_events(const Counters& counters) {
  std::vector<std::string> names{"engine.acknowledged",
                                 "engine.applied_while_active",
                                 "engine.deadlock",
                                 "engine.ended.invalid_argument",
                                 "engine.ended.writer_fenced",
                                 "engine.eviction",
                                 "engine.eviction_after_deadlock",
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
