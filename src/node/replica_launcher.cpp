#include "node/replica_launcher.h"

#include <algorithm>

namespace rwal {
namespace {

constexpr Duration kOpenRetryInterval = std::chrono::seconds(5);

}  // namespace

void ReplicaLauncher::create_missing_replicas() {
  if (context_.environment.volume == nullptr) return;
  std::erase_if(open_errors_,
                [&](const auto& entry) { return !context_.catalog->logs.contains(entry.first); });
  for (const auto& [log_name, log] : context_.catalog->logs) {
    if (log_name != context_.options.log_name && !replica_ids_.contains(log.log_id) &&
        std::ranges::count(log.replicas, context_.options.node) > 0)
      create_replica(log);
  }
}

void ReplicaLauncher::create_replica(const CatalogLog& log) {
  const NodeEnvironment& environment = context_.environment;
  const ReplicaId id = context_.replicas.allocate_id();
  ReplicaOptions options = create_options(log);
  ReplicaPorts ports{.storage = &environment.volume->add_store(id),
                     .metadata = context_.metadata.open_port(id, options)};
  if (environment.archive != nullptr) ports.owned_archive = environment.archive->open_port(id, options);
  ports.archive = ports.owned_archive.get();
  HostedReplica& hosted = context_.replicas.add_replica(id, std::move(options), std::move(ports));
  replica_ids_[log.log_id] = id;
  environment.volume->open_store(id, log, hosted.get_recovery_handler());
}

ReplicaOptions ReplicaLauncher::create_options(const CatalogLog& log) {
  ReplicaOptions options = context_.options;
  options.log_id = log.log_id;
  options.log_name = log.log_name;
  options.record_name = format_record_name(context_.catalog->cluster_name, log.log_name);
  options.log_budget = log.settings.log_budget;
  options.shares_connections = true;
  options.requires_position_log_id = true;
  // With one incarnation for the process, a replica that is created again on an empty store would count as
  // continuous.
  options.random_seed = random_();
  options.unix_time_offset = context_.environment.read_unix_time_offset();
  options.nodes.clear();
  for (const std::string& node : log.replicas) {
    const auto entry = context_.catalog->nodes.find(node);
    const auto configured = std::ranges::find(context_.options.nodes, node, &NodeAddress::node);
    if (entry != context_.catalog->nodes.end()) {
      options.nodes.push_back({node, entry->second.address});
    } else if (configured != context_.options.nodes.end()) {
      options.nodes.push_back(*configured);
    }
  }
  return options;
}

HostedReplica* ReplicaLauncher::handle_store_opened(ReplicaId id, const Result<OpenedStore>& store) {
  HostedReplica& hosted = *context_.replicas.find_replica(id);
  if (store) {
    open_errors_.erase(hosted.get_log_name());
    context_.replicas.start_replica(hosted, *store);
    return &hosted;
  }
  if (open_errors_.insert_or_assign(hosted.get_log_name(), store.error()).second) {
    context_.environment.observer.log(Severity::kError, "log_name={}: cannot open the replica: {}",
                                      hosted.get_log_name(), store.error().message);
  }
  retry_time_ = std::min(retry_time_, context_.now + kOpenRetryInterval);
  stop_replica(id);
  return nullptr;
}

void ReplicaLauncher::stop_replica(ReplicaId id) {
  replica_ids_.erase(context_.replicas.find_replica(id)->get_log_id());
  context_.replicas.remove_replica(id);
  context_.environment.volume->close_store(id);
}

void ReplicaLauncher::advance() {
  if (context_.now < retry_time_) return;
  retry_time_ = TimePoint::max();
  create_missing_replicas();
}

void ReplicaLauncher::add_problems(std::vector<Problem>& problems) const {
  if (open_errors_.empty()) return;
  const auto& [log_name, error] = *open_errors_.begin();
  problems.push_back({fmt::format("replica_count={} cannot be opened, such as that of log_name={}: {}",
                                  open_errors_.size(), log_name, error.message),
                      "correct the cause; the node retries by itself", "replica_not_open"});
}

}  // namespace rwal
