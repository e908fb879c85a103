#include "replica/service/instance_table.h"

namespace rwal {

void InstanceTable::record_request(ConnectionId connection, const ClientHello& client,
                                   const LeaseRequest& request) {
  const auto [entry, is_new] = instances_[request.name].try_emplace(connection);
  Instance& instance = entry->second;
  if (is_new) {
    engines_by_connection_.emplace(connection, request.name);
    instance.client_address = client.sender.address;
    instance.process_id = client.process_id;
    instance.process_token = client.process_token;
    instance.client_index = client.client_index;
  }
  set_link(connection, nullptr);
  instance.request = request;
  instance.request_time = now_;
  if (is_new || !request.report || !request.report->is_stalled) instance.progress_time = now_;
  if (!request.report) return;
  const Lsn applied_lsn = request.report->applied_lsn;
  instance.lag_commit_count = subtract_saturating(log_.get_committed_end().lsn.value, applied_lsn.value);
  instance.is_lagging = !commit_history_.empty() && applied_lsn < commit_history_.front().second;
}

Result<bool> InstanceTable::admit_instance(ConnectionId connection) {
  Instances& instances = instances_.at(engines_by_connection_.at(connection));
  Instance& instance = instances.at(connection);
  const std::optional<InstanceReport>& report = instance.request.report;
  if (!report) return true;
  const auto owner = std::ranges::find_if(instances, [&](const auto& entry) {
    const Instance& other = entry.second;
    const std::optional<InstanceReport>& other_report = other.request.report;
    return other_report && other_report->instance == report->instance &&
           other_report->host_token != report->host_token && !is_overdue(other, other.request_time) &&
           (other.admission_index > instance.admission_index || leases_.is_lease_valid(entry.first));
  });
  if (owner == instances.end() || instance.request.writer_id != 0) {
    if (instance.admission_index == 0) instance.admission_index = ++admission_count_;
    instance.conflict_time.reset();
    return true;
  }
  if (!instance.conflict_time) instance.conflict_time = now_;
  if (owner->second.get_request_time() <= *instance.conflict_time) return false;
  return make_error(ErrorCode::kInvalidArgument,
                    "instance={:?} of engine={:?} is already running with process_id={} at address={}; give "
                    "each process its own instance name",
                    report->instance, instance.request.name, owner->second.process_id,
                    owner->second.client_address);
}

std::optional<Duration> InstanceTable::find_lease_timeout(const std::string& name,
                                                          const ClientHello& client) const {
  std::optional<Duration> timeout;
  const auto entry = instances_.find(name);
  if (entry == instances_.end()) return timeout;
  for (const auto& [connection, instance] : entry->second) {
    if (instance.process_id == client.process_id && instance.process_token == client.process_token &&
        instance.client_index == client.client_index)
      timeout =
          std::clamp(instance.request.lease_timeout, timeout.value_or(kMinLeaseTimeout), kMaxLeaseTimeout);
  }
  return timeout;
}

void InstanceTable::set_link(ConnectionId connection, std::shared_ptr<const LeaseLink> link) {
  Instance& instance = instances_.at(engines_by_connection_.at(connection)).at(connection);
  if (instance.link) instance.progress_time = instance.request_time = instance.get_request_time();
  instance.link = std::move(link);
}

std::optional<std::string> InstanceTable::remove_connection(ConnectionId connection) {
  auto removed = engines_by_connection_.extract(connection);
  if (!removed) return std::nullopt;
  const auto entry = instances_.find(removed.mapped());
  entry->second.erase(connection);
  if (entry->second.empty()) instances_.erase(entry);
  return std::move(removed.mapped());
}

void InstanceTable::handle_tick() {
  commit_history_.emplace_back(now_, log_.get_committed_end().lsn);
  while (commit_history_.size() > 1 && now_ - commit_history_[1].first >= kMaxFollowerDelay)
    commit_history_.pop_front();
}

std::optional<ActiveInstance> InstanceTable::find_active_instance(const std::string& engine) const {
  const auto entry = instances_.find(engine);
  if (entry == instances_.end()) return std::nullopt;
  for (const auto& [connection, instance] : entry->second) {
    if (evaluate_state(connection, instance) != InstanceState::kActive) continue;
    InstanceReport report = instance.request.report.value_or(InstanceReport{});
    return ActiveInstance{std::move(report.instance), std::move(report.address), instance.request.writer_id};
  }
  return std::nullopt;
}

std::vector<InstanceStatus> InstanceTable::list_instances(const std::string& engine) const {
  std::vector<InstanceStatus> statuses;
  const auto entry = instances_.find(engine);
  if (entry == instances_.end()) return statuses;
  // A host that has reconnected or restarted can leave a half-open connection, which is not a duplicate.
  const auto is_running = [&](const Instance& instance) {
    return instance.request.report && !is_overdue(instance, instance.request_time);
  };
  std::map<std::string, std::set<uint64_t>> tokens_by_name;
  for (const auto& [connection, instance] : entry->second) {
    const std::optional<InstanceReport>& report = instance.request.report;
    if (is_running(instance)) tokens_by_name[report->instance].insert(report->host_token);
  }
  for (const auto& [connection, instance] : entry->second) {
    InstanceStatus& status =
        statuses.emplace_back(InstanceStatus{.state = evaluate_state(connection, instance),
                                             .lag_commit_count = instance.lag_commit_count,
                                             .client_address = instance.client_address,
                                             .process_id = instance.process_id});
    const std::optional<InstanceReport>& report = instance.request.report;
    if (!report) continue;
    status.instance = report->instance;
    status.address = report->address;
    status.lsn = report->applied_lsn;
    if (is_running(instance)) {
      status.is_duplicate = tokens_by_name.at(report->instance).size() > 1;
    } else {
      status.lag_commit_count = subtract_saturating(log_.get_committed_end().lsn.value, status.lsn->value);
    }
  }
  return statuses;
}

InstanceState InstanceTable::evaluate_state(ConnectionId connection, const Instance& instance) const {
  const LeaseRequest& request = instance.request;
  if (request.writer_id != 0) {
    if (!leases_.is_lease_valid(connection)) return InstanceState::kStalled;
    return !request.report || request.report->is_active ? InstanceState::kActive : InstanceState::kTakingOver;
  }
  if (is_overdue(instance, instance.request_time)) return InstanceState::kStalled;
  // The loop of an instance has not started while it recovers.
  if (instance.is_lagging) return InstanceState::kLagging;
  return is_overdue(instance, instance.progress_time) ? InstanceState::kStalled : InstanceState::kFollowing;
}

bool InstanceTable::is_overdue(const Instance& instance, TimePoint time) const {
  return !instance.link &&
         now_ - time > std::clamp(instance.request.lease_timeout, kMaxFollowerDelay, kMaxLeaseTimeout);
}

}  // namespace rwal
