#include "simulation/engine/engine_supervisor.h"

#include <algorithm>

namespace rwal::simulation {
namespace {

EngineContext draw_engine_context(World& world, const std::string& name) {
  Random& random = world.random;
  const std::string tag = fmt::format("{}{}/1", kEngineTagPrefix, name);
  const bool has_prefix = random.draw_bool(0.75);
  return {.name = name,
          .tag = tag,
          .core_options = {.commit_prefix = has_prefix ? tag : "",
                           .is_pipelined = random.draw_bool(0.5),
                           .timeout = random.draw_duration(100ms, 1s)},
          .eviction_timeout =
              random.draw_bool(0.3) ? std::optional(random.draw_duration(200ms, 1s)) : std::nullopt,
          .checker = EngineChecker(world.history, !has_prefix)};
}

}  // namespace

EngineSupervisor::EngineSupervisor(World& world, const std::string& name)
    : world_(world), context_(draw_engine_context(world, name)) {
  const std::string& prefix = context_.core_options.commit_prefix;
  for (uint64_t index = world.random.draw_integer(2, 3); index > 0; --index)
    add_instance(std::to_string(index), prefix);
  if (!prefix.empty() && world.scenario.initial_format_version >= kEngineFormatVersion)
    add_instance("misconfigured", world.random.draw_bool(0.5) ? get_similar_tag(context_) : "");
  restart_ended_instances();
}

void EngineSupervisor::inject_fault() {
  Random& random = world_.random;
  const auto active = std::ranges::find_if(instances_, is_active);
  const Instance& instance = active != instances_.end() && random.draw_bool(0.6)
                                 ? *active
                                 : instances_[random.draw_index(instances_.size())];
  BalanceEngine& process = *instance.process;
  const Duration duration = random.draw_duration(20ms, 1500ms);
  const size_t fault_index = random.draw_index(6);
  world_.trace("engine fault_index={} on {} for {}s", fault_index, instance.options.consumer,
               to_seconds(duration));
  switch (fault_index) {
    case 0:
      return process.terminate();
    case 1:
      return process.pause_for(duration);
    case 2:
      return world_.network.reset_connection(process.get_host_index());
    case 3:
      return world_.network.delay_connection(process.get_host_index(), duration);
    case 4:
      // Commits reach the log, but their confirmations are late.
      for (size_t index = 0; index < world_.scenario.racks.size(); ++index)
        world_.network.block_link(index, process.get_host_index(), duration);
      return;
    default:
      if (instance.options.may_take_over) process.get_host_core().request_takeover();
  }
}

BalanceEngine* EngineSupervisor::find_active_process(const BalanceEngine* excluded) const {
  const auto active = std::ranges::find_if(instances_, [&](const Instance& instance) {
    return is_active(instance) && instance.process != excluded;
  });
  return active == instances_.end() ? nullptr : active->process;
}

bool EngineSupervisor::has_started() const {
  return std::ranges::all_of(instances_, &BalanceEngine::has_consumer, &Instance::process) &&
         find_active_process() != nullptr;
}

bool EngineSupervisor::has_reached(Lsn lsn) const {
  return std::ranges::all_of(instances_, [&](const Instance& instance) {
    return !instance.options.may_take_over || instance.process->get_host_core().get_applied_lsn() >= lsn;
  });
}

void EngineSupervisor::add_instance(const std::string& instance, const std::string& commit_prefix) {
  HostProcess::Options options{context_.name, context_.name + "-" + instance, context_.core_options};
  options.may_take_over = std::exchange(options.core.commit_prefix, commit_prefix) == commit_prefix;
  start_instance(instances_.emplace_back(Instance{options}));
}

void EngineSupervisor::start_instance(Instance& instance) {
  instance.process = &processes_.emplace_back(world_, context_, instance.options);
}

void EngineSupervisor::restart_ended_instances() {
  for (Instance& instance : instances_) {
    const HostCore& core = instance.process->get_host_core();
    if (!instance.process->is_running()) {
      start_instance(instance);
    } else if (core.is_ended() && core.is_idle()) {
      handle_end(instance, core.get_reason());
      instance.process->terminate();
    }
  }
  world_.scheduler.schedule(world_.random.draw_duration(50ms, 500ms), [this] { restart_ended_instances(); });
}

void EngineSupervisor::handle_end(const Instance& instance, const Error& reason) {
  const std::string& consumer = instance.options.consumer;
  world_.trace("{} ended: {}", consumer, reason.message);
  world_.count_event(fmt::format("engine.ended.{}", get_error_name(reason.code)));
  if (reason.code == ErrorCode::kTrimmed && context_.eviction_timeout) {
    const EngineCheckpoint newest = context_.find_newest_checkpoint();
    require(newest.lsn > instance.process->get_host_core().get_applied_lsn(),
            "eviction: the commits after the newest checkpoint of engine={} are trimmed: {}", context_.name,
            reason.message);
    context_.checkpoints[consumer] = newest;
  } else if (reason.code == ErrorCode::kInvalidArgument && !instance.options.may_take_over) {
    // Its consumer would otherwise fill the log.
    context_.checkpoints[consumer] = context_.find_newest_checkpoint();
  } else {
    require(reason.code == ErrorCode::kWriterFenced || reason.code == ErrorCode::kUnavailable,
            "engine_end: consumer={} ended with {}: {}", consumer, get_error_name(reason.code),
            reason.message);
  }
}

bool EngineSupervisor::is_active(const Instance& instance) {
  return instance.process->is_running() && instance.process->get_host_core().is_active();
}

}  // namespace rwal::simulation
