#include "replica/service/engine_monitor.h"

#include <map>

#include "replica/log/names.h"
#include "replica/service/engine_registry.h"

namespace rwal {
namespace {

constexpr Duration kEvaluationInterval = std::chrono::milliseconds(200);

/// Returns an address that running instances with different names publish.
std::optional<std::string> find_duplicate_address(const EngineStatus& status) {
  std::map<std::string_view, std::string_view> names_by_address;
  for (const InstanceStatus& instance : status.instances) {
    if (instance.state == InstanceState::kStalled || instance.address.empty()) continue;
    const auto entry = names_by_address.try_emplace(instance.address, instance.instance).first;
    if (entry->second != instance.instance) return instance.address;
  }
  return std::nullopt;
}

std::vector<Problem> evaluate_conditions(const EngineStatus& status) {
  std::vector<Problem> problems;
  if (status.count_instances(InstanceState::kActive) == 0) {
    problems.push_back(
        {fmt::format("engine={:?} has no active instance", status.engine),
         "see `rwal engine list` and start an instance, or run `rwal engine retire` if the engine "
         "was stopped permanently",
         "engine_inactive"});
  } else if (status.count_instances(InstanceState::kFollowing) == 0) {
    problems.push_back(
        {fmt::format("engine={:?} has no current follower that could take over", status.engine),
         "start another instance, or check those that `rwal engine list` shows as lagging or stalled",
         "engine_no_follower"});
  }
  if (const auto names = status.list_duplicate_names(); !names.empty()) {
    problems.push_back(
        {fmt::format("several processes of engine={:?} run as instance={:?}, so one can release "
                     "commits that another needs",
                     status.engine, fmt::join(names, ",")),
         "find them with `rwal engine list`, and give each its own instance name",
         "engine_duplicate_instance"});
  }
  if (const auto address = find_duplicate_address(status)) {
    problems.push_back(
        {fmt::format("several instances of engine={:?} publish address={:?}, so applications may not reach "
                     "the active one",
                     status.engine, *address),
         "find them with `rwal engine list`, and give each its own address", "engine_duplicate_address"});
  }
  return problems;
}

}  // namespace

void EngineMonitor::handle_tick() {
  if (now_ < evaluation_time_) return;
  evaluation_time_ = now_ + kEvaluationInterval;
  is_current_ = true;
  const auto previous_conditions = std::exchange(conditions_, {});
  for (const EngineStatus& status : list_engines()) {
    if (status.count_instances(InstanceState::kActive) > 0 && unrecorded_engines_.size() < kMaxNameCount)
      unrecorded_engines_.insert(status.engine);
    for (Problem& problem : evaluate_conditions(status)) {
      std::pair key(status.engine, problem.kind);
      const auto previous = previous_conditions.find(key);
      const TimePoint start_time = previous == previous_conditions.end() ? now_ : previous->second.start_time;
      conditions_.emplace(std::move(key), Condition{std::move(problem), start_time});
    }
  }
  for (const auto& [consumer, engine] : log_.get_state().engines.engines_by_consumer)
    unrecorded_engines_.erase(engine);
}

std::vector<EngineStatus> EngineMonitor::list_engines() const {
  const LogState& state = log_.get_state();
  std::map<std::string, std::vector<std::string>> consumers_by_engine;
  for (const auto& [consumer, engine] : state.engines.engines_by_consumer)
    consumers_by_engine[engine].push_back(consumer);
  for (const std::string& engine : unrecorded_engines_) consumers_by_engine.try_emplace(engine);
  for (const auto& [name, instances] : instances_.get_instances()) {
    if (std::ranges::any_of(instances,
                            [](const auto& entry) { return entry.second.request.report.has_value(); }))
      consumers_by_engine.try_emplace(name);
  }

  std::vector<EngineStatus> engines;
  for (const auto& [engine, consumers] : consumers_by_engine) {
    std::vector<InstanceStatus> instances = instances_.list_instances(engine);
    const std::string prefix = engine + "-";
    for (const std::string& consumer : consumers) {
      std::string name = consumer.starts_with(prefix) ? consumer.substr(prefix.size()) : consumer;
      if (std::ranges::count(instances, name, &InstanceStatus::instance) > 0) continue;
      const Lsn lsn = state.consumers.at(consumer);
      instances.push_back(
          {.instance = std::move(name),
           .lsn = lsn,
           .lag_commit_count = subtract_saturating(log_.get_committed_end().lsn.value, lsn.value)});
    }
    std::ranges::stable_sort(instances, {}, &InstanceStatus::instance);
    engines.push_back({engine, std::move(instances)});
  }
  return engines;
}

void EngineMonitor::add_problems(std::vector<Problem>& problems) const {
  for (const auto& [key, condition] : conditions_) {
    if (now_ - condition.start_time >= kProblemDelay) problems.push_back(condition.problem);
  }
}

Result<void> EngineMonitor::retire_engine(const std::string& engine, Sequencer& sequencer) {
  RWAL_RETURN_IF_ERROR(validate_name("engine", engine));
  if (const auto instances = instances_.list_instances(engine); !instances.empty()) {
    const InstanceStatus& status = instances.front();
    return make_error(
        ErrorCode::kInvalidArgument,
        "engine={:?} is not stopped: instance={:?} with process_id={} is connected from address={}", engine,
        status.instance, status.process_id, status.client_address);
  }
  if (!instances_.is_complete()) {
    return make_error(
        ErrorCode::kUnavailable,
        "the primary has just changed, and instances of engine={:?} may be reconnecting; repeat "
        "the request after {}s",
        engine, to_seconds(InstanceTable::kReconnectionPeriod));
  }
  const std::vector<Consumer> consumers =
      create_engine_info(sequencer.get_tail_state(), engine, {}).consumers;
  if (unrecorded_engines_.erase(engine) == 0 && consumers.empty())
    return make_error(ErrorCode::kNotFound, "engine={:?} does not exist", engine);
  for (const Consumer& consumer : consumers)
    RWAL_RETURN_IF_ERROR(sequencer.append_record(ConsumerRemovalRecord{consumer.name}, SpaceClass::kRelease));
  std::erase_if(conditions_, [&](const auto& entry) { return entry.first.first == engine; });
  return {};
}

}  // namespace rwal
