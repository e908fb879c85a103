#include "simulation/simulation.h"

#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "archive/format/archive_marker.h"
#include "simulation/fault_injector.h"
#include "simulation/faults.h"
#include "simulation/history_trial.h"
#include "simulation/lasting_fault_trial.h"
#include "simulation/liveness.h"
#include "simulation/recycled_history.h"
#include "simulation/stop_trial.h"

namespace rwal::simulation {
namespace {

thread_local std::string crash_message;

void report_crash(int signal_number) {
  std::ignore = write(STDERR_FILENO, crash_message.data(), crash_message.size());
  std::ignore = std::signal(signal_number, SIG_DFL);
}

void run_phases(World& world) {
  prepare_world(world);
  world.network.enable_backoff();
  Cluster cluster(world);
  FaultInjector injector(cluster);
  world.scheduler.run_for(world.random.draw_duration(1500ms, 6s));
  injector.heal();
  require_progress(cluster);
  require_convergence(cluster);
  check_recycled_history(cluster);
  if (world.random.draw_bool(0.1)) {
    run_stop_trial(cluster, list_stop_trials()[world.random.draw_index(list_stop_trials().size())]);
  } else if (world.random.draw_bool(0.4)) {
    const HistoryTrial& trial = list_history_trials()[world.random.draw_index(list_history_trials().size())];
    world.trace("starting {}", trial.event_name);
    if (trial.run(cluster)) world.count_event(trial.event_name);
  } else if (world.random.draw_bool(0.4)) {
    run_lasting_fault_trial(cluster);
  }
}

}  // namespace

void prepare_world(World& world) {
  observe_swaps(world);
  require(write_archive_marker(world.object_store, {world.scenario.node_options.log_id}).has_value(),
          "archive: writing the marker failed");
}

void observe_swaps(World& world) {
  world.etcd.add_observer(
      [&world](size_t /*host_index*/, const EpochRecord& previous, const EpochRecord& current) {
        world.log_checker.record_swap(previous, current);
        if (previous.active && previous.active != current.active) world.count_event("epoch.changed");
      });
}

SimulationResult run_simulation(uint64_t seed, TraceSink trace_sink) {
  return run_world(seed, std::move(trace_sink), std::nullopt, run_phases);
}

SimulationResult run_world(uint64_t seed, TraceSink trace_sink, const std::optional<Scenario>& scenario,
                           const std::function<void(World&)>& run) {
  crash_message = fmt::format("seed={} crashed\n", seed);
  for (const int signal_number : {SIGABRT, SIGFPE, SIGSEGV})
    std::ignore = std::signal(signal_number, report_crash);
  World world(seed, std::move(trace_sink), scenario);
  try {
    run(world);
  } catch (const std::exception& exception) {
    return {exception.what(), world.counters};
  }
  return {.counters = world.counters};
}

std::vector<std::string> list_missing_events(const Counters& counters) {
  std::vector<std::string> names{"archive.expired",
                                 "archive.fork_reported",
                                 "archive.live_batch_missing",
                                 "archive.upload_rejected",
                                 "archive.read",
                                 "archive.upload",
                                 "archive.upload_trimmed",
                                 "change.applied",
                                 "change.not_found",
                                 "change.outcome_unknown",
                                 "checkpoint.requested",
                                 "commit.confirmed",
                                 "commit.refused.log_full",
                                 "commit.refused.overloaded",
                                 "commit.refused.predecessor_failed",
                                 "commit.refused.unavailable",
                                 "commit.unknown",
                                 "epoch.changed",
                                 "fault.during_epoch_change",
                                 "fault.late_swap",
                                 "fault.torn_write",
                                 "fault.unanswered_swap",
                                 "feed.direct",
                                 "feed.relayed",
                                 "format.upgraded",
                                 "lasting_fault.survived",
                                 "read.commit_lsn",
                                 "read.from_time",
                                 "read.trimmed",
                                 "resolution.confirmed",
                                 "resolution.expired",
                                 "resolution.refused",
                                 "store.failure",
                                 "store.no_space_at_start",
                                 "store.no_space_retry",
                                 "store.read",
                                 "store.recycling",
                                 "store.repair",
                                 "store.reseed",
                                 "store.tail_damage",
                                 "store.truncation",
                                 "stream.parallel_connection",
                                 "time.reset",
                                 "writer.fenced"};
  for (const Fault& fault : list_faults()) names.emplace_back(fault.event_name);
  for (const HistoryTrial& trial : list_history_trials()) names.emplace_back(trial.event_name);
  for (const StopTrial& trial : list_stop_trials()) names.emplace_back(trial.event_name);
  std::erase_if(names,
                [&](const std::string& name) { return counters.contains(name) && counters.at(name) > 0; });
  return names;
}

}  // namespace rwal::simulation
