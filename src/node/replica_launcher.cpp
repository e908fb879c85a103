#include "node/replica_launcher.h"

#include <algorithm>

#include "config/units.h"

namespace rwal {
namespace {

constexpr Duration kOpenRetryInterval = std::chrono::seconds(5);
constexpr Duration kLaunchStepInterval = std::chrono::milliseconds(2);
/// A property of the volume, followed by a `log_id`. Its value is the last epoch of a deleted replica.
constexpr std::string_view kRemovedEpochPrefix = "removed/";

}  // namespace

void ReplicaLauncher::handle_catalog(const Catalog& previous, std::span<const std::string> changed_logs) {
  if (context_.environment.volume == nullptr) return;
  if (!std::exchange(has_volume_contents_, true)) load_volume_contents();
  const Catalog& catalog = *context_.catalog;
  if (previous.generation == 0 || previous.nodes != catalog.nodes ||
      previous.tombstones != catalog.tombstones)
    return review_all_logs();
  review_logs(changed_logs);
}

void ReplicaLauncher::review_all_logs() {
  if (may_create_replicas()) apply_tombstones();
  std::set<std::string> log_names;
  for (const auto& [log_name, log] : context_.catalog->logs) log_names.insert(log_names.end(), log_name);
  for (const auto& [log_id, log_name] : stored_names_) log_names.insert(log_name);
  for (const auto& [log_name, error] : open_errors_) log_names.insert(log_name);
  for (const auto& [log_name, move] : moves_) log_names.insert(log_name);
  review_logs(std::vector(log_names.begin(), log_names.end()));
}

void ReplicaLauncher::review_logs(std::span<const std::string> log_names) {
  for (const std::string& log_name : log_names) {
    const auto entry = context_.catalog->logs.find(log_name);
    const CatalogLog* log = entry != context_.catalog->logs.end() ? &entry->second : nullptr;
    record_move(log_name, log);
    if (log == nullptr) {
      open_errors_.erase(log_name);
      continue;
    }
    const HostedReplica* hosted = context_.replicas.find_by_name(log_name);
    if (hosted != nullptr && hosted->get_id() != kInitialReplicaId && hosted->is_started() &&
        is_excluded(replicas_.at(hosted->get_log_id()).log)) {
      context_.environment.observer.log(Severity::kInfo, "log_name={}: stopped the replica", log_name);
      stop_replica(hosted->get_log_id());
    }
    if (log->has_replica(context_.options.node) || stored_ids_.contains(log->log_id))
      pending_logs_.insert(log_name);
  }
  update_orphans(log_names);
}

void ReplicaLauncher::record_move(const std::string& log_name, const CatalogLog* log) {
  // The other replicas wait too, because their hello would make the target create its replica.
  if (log == nullptr || !log->move || !log->has_replica(context_.options.node)) {
    moves_.erase(log_name);
    awaited_generations_.erase(log_name);
  } else if (const std::pair move(log->log_id, log->move->target);
             std::exchange(moves_[log_name], move) != move) {
    awaited_generations_[log_name] = context_.catalog->generation;
  }
}

void ReplicaLauncher::apply_pending_logs() {
  // A step takes about 0.2 ms of the handler's time. Larger ones end any backlog within about 100 ms. A busy
  // node takes a second, which also spreads the first epoch changes of many new logs.
  constexpr size_t kMinStepCost = 4;
  const size_t max_step_count = context_.is_busy() ? 128 : 32;
  step_cost_ = std::max({step_cost_, kMinStepCost, pending_logs_.size() / max_step_count});
  for (size_t cost = 0; cost < step_cost_ && !pending_logs_.empty();)
    cost += apply_log(pending_logs_.extract(pending_logs_.begin()).value());
  if (pending_logs_.empty()) step_cost_ = 0;
  step_time_ = context_.now + (context_.is_busy() ? 4 : 1) * kLaunchStepInterval;
}

size_t ReplicaLauncher::apply_log(const std::string& log_name) {
  const auto entry = context_.catalog->logs.find(log_name);
  if (entry == context_.catalog->logs.end() || awaited_generations_.contains(log_name)) return 0;
  const CatalogLog& log = entry->second;
  if (const auto replica = replicas_.find(log.log_id); replica != replicas_.end())
    return update_replica(replica->second, log) ? 1 : 0;
  if (!may_create_replicas() || log_name == context_.options.log_name ||
      suspended_ids_.contains(log.log_id) || log.is_stopped_on(context_.options.node) ||
      context_.replicas.find_by_name(log_name) != nullptr ||
      (!log.has_replica(context_.options.node) && !stored_ids_.contains(log.log_id)))
    return 0;
  // `reopenings_` paces the stores that the volume had at the start.
  const size_t cost = unopened_ids_.contains(log.log_id) ? 0 : 2;
  create_replica(log);
  return cost;
}

void ReplicaLauncher::handle_peer_hello(const PeerHello& hello) {
  const CatalogLog* log = context_.catalog->find_log(hello.log_name, hello.log_id);
  if (log != nullptr && log->has_replica(hello.sender.node) && !removed_epochs_.contains(log->log_id) &&
      stored_ids_.insert(log->log_id).second)
    pending_logs_.insert(log->log_name);
}

bool ReplicaLauncher::is_peer_pending(const CatalogLog& log, const std::string& node) const {
  const auto replica = replicas_.find(log.log_id);
  return replica != replicas_.end() && log.has_replica(node) && !replica->second.log.has_replica(node);
}

std::optional<uint64_t> ReplicaLauncher::find_awaited_generation() const {
  std::optional<uint64_t> lowest;
  for (const auto& [log_name, generation] : awaited_generations_)
    lowest = std::min(generation, lowest.value_or(generation));
  return lowest;
}

void ReplicaLauncher::handle_replicated_generation(uint64_t generation) {
  std::erase_if(awaited_generations_, [&](const auto& entry) {
    if (entry.second <= generation) pending_logs_.insert(entry.first);
    return entry.second <= generation;
  });
}

void ReplicaLauncher::load_volume_contents() {
  const VolumeContents& contents = context_.environment.volume->get_initial_contents();
  for (const CatalogLog& log : contents.logs) {
    stored_ids_.insert(log.log_id);
    // A store without `replicas` is a draft.
    if (!log.replicas.empty()) stored_names_[log.log_id] = log.log_name;
  }
  unopened_ids_ = stored_ids_;
  for (const auto& [key, value] : contents.properties) {
    if (!key.starts_with(kRemovedEpochPrefix)) continue;
    if (const Result<LogId> log_id = parse_log_id(key.substr(kRemovedEpochPrefix.size())))
      removed_epochs_[*log_id] = {parse_unsigned(value).value_or(0)};
  }
}

void ReplicaLauncher::apply_tombstones() {
  for (const auto& [log_id, nodes] : context_.catalog->tombstones) {
    if (suspended_ids_.contains(log_id)) continue;
    if (const auto replica = replicas_.find(log_id); replica != replicas_.end()) {
      if (!context_.replicas.find_replica(replica->second.id)->is_started()) continue;
      stop_replica(log_id);
    }
    if (removed_epochs_.erase(log_id) == 0 && !stored_ids_.contains(log_id)) continue;
    suspended_ids_.insert(log_id);
    delete_store("log_id=" + format_log_id(log_id), log_id, /*removed_epoch=*/"");
  }
}

void ReplicaLauncher::update_orphans(std::span<const std::string> log_names) {
  for (const auto& [log_id, log_name] : stored_names_) {
    if (!std::ranges::binary_search(log_names, log_name)) continue;
    if (!is_orphaned(log_name, log_id)) {
      orphaned_ids_.erase(log_id);
    } else if (orphaned_ids_.insert(log_id).second) {
      context_.environment.observer.log(
          Severity::kWarning, "log_name={}: keeping the replica of log_id={:016x}, which the catalog lacks",
          log_name, log_id);
    }
  }
}

bool ReplicaLauncher::is_orphaned(const std::string& log_name, LogId log_id) const {
  const Catalog& catalog = *context_.catalog;
  if (catalog.generation == 0 || catalog.tombstones.contains(log_id)) return false;
  const auto entry = catalog.logs.find(log_name);
  return entry == catalog.logs.end() ||
         (entry->second.log_id != log_id && entry->second.find_superseded_log(log_id) == nullptr);
}

Result<void> ReplicaLauncher::delete_orphan(const std::string& log_name, LogId log_id) {
  const std::string& node = context_.options.node;
  const auto stored = stored_names_.find(log_id);
  // With another address, the catalog may be that of a copy of the cluster.
  if (stored == stored_names_.end() || stored->second != log_name || !is_orphaned(log_name, log_id) ||
      find_foreign_address())
    return make_error(ErrorCode::kNotFound, "node={} has no orphaned replica of log_id={:016x}", node,
                      log_id);
  if (const auto replica = replicas_.find(log_id);
      replica != replicas_.end() && context_.replicas.find_replica(replica->second.id)->is_started())
    stop_replica(log_id);
  if (!discard_store(log_id))
    return make_error(ErrorCode::kUnavailable, "node={} is using its store of log_id={:016x}", node, log_id);
  removed_epochs_.erase(log_id);
  return {};
}

bool ReplicaLauncher::is_excluded(const CatalogLog& log) const {
  const auto entry = context_.catalog->logs.find(log.log_name);
  return entry != context_.catalog->logs.end() &&
         (entry->second.log_id != log.log_id || entry->second.is_stopped_on(context_.options.node));
}

bool ReplicaLauncher::acquire_store(LogId log_id) {
  if (replicas_.contains(log_id) || !suspended_ids_.insert(log_id).second) return false;
  stored_ids_.insert(log_id);
  return true;
}

bool ReplicaLauncher::discard_store(LogId log_id) {
  if (!acquire_store(log_id)) return false;
  delete_store("log_id=" + format_log_id(log_id), log_id, /*removed_epoch=*/"");
  return true;
}

void ReplicaLauncher::create_replica(const CatalogLog& log) {
  const NodeEnvironment& environment = context_.environment;
  const ReplicaId id = context_.replicas.allocate_id();
  ReplicaOptions options = create_options(log);
  ReplicaPorts ports{.storage = &environment.volume->add_store(id),
                     .metadata = context_.metadata.open_port(id, options)};
  if (environment.archive != nullptr) ports.owned_archive = environment.archive->open_port(id, options);
  ports.archive = ports.owned_archive.get();
  replicas_[log.log_id] = {id, log, options.nodes};
  stored_ids_.insert(log.log_id);
  stored_names_[log.log_id] = log.log_name;
  if (!log.has_replica(context_.options.node)) unlisted_replicas_[log.log_id] = id;
  context_.replicas.add_replica(id, std::move(options), std::move(ports));
  // Each replica that returns makes its peers connect, report and start streams.
  if (unopened_ids_.erase(log.log_id) > 0) return reopenings_.add_replica(id);
  open_store(id);
}

void ReplicaLauncher::open_store(ReplicaId id) {
  HostedReplica& hosted = *context_.replicas.find_replica(id);
  context_.environment.volume->open_store(id, replicas_.at(hosted.get_log_id()).log,
                                          hosted.get_recovery_handler());
}

bool ReplicaLauncher::update_replica(LaunchedReplica& replica, const CatalogLog& log) {
  // Also for an equal entry: the catalog may have changed and changed back while the store was being opened.
  const bool is_listed = log.has_replica(context_.options.node);
  if (is_listed) {
    unlisted_replicas_.erase(log.log_id);
  } else {
    unlisted_replicas_[log.log_id] = replica.id;
  }
  if (replica.log == log && replica.nodes == list_nodes(log)) return false;
  HostedReplica& hosted = *context_.replicas.find_replica(replica.id);
  if (!hosted.is_started()) return false;
  if (std::exchange(replica.log, log) != log) context_.environment.volume->update_store(replica.id, log);
  replica.nodes = list_nodes(log);
  Replica& running = context_.replicas.request_tick(hosted);
  running.update_placement(replica.nodes, log.settings.log_budget);
  if (is_listed && !is_shutting_down_) running.set_departing(false);
  return true;
}

ReplicaOptions ReplicaLauncher::create_options(const CatalogLog& log) {
  ReplicaOptions options = context_.options;
  options.log_id = log.log_id;
  options.log_name = log.log_name;
  options.record_name = format_record_name(context_.catalog->cluster_name, log.log_name);
  options.log_budget = log.settings.log_budget;
  options.shares_connections = true;
  options.catch_up_pacer = &catch_up_pacer_;
  options.requires_position_log_id = true;
  // With one incarnation for the process, a replica that is created again on an empty store would count as
  // continuous.
  options.random_seed = random_();
  options.unix_time_offset = context_.environment.read_unix_time_offset();
  options.nodes = list_nodes(log);
  if (removed_epochs_.contains(log.log_id)) options.min_active_epoch = removed_epochs_.at(log.log_id);
  return options;
}

std::vector<NodeAddress> ReplicaLauncher::list_nodes(const CatalogLog& log) const {
  std::vector<NodeAddress> nodes;
  for (const std::string& node : log.replicas) {
    const auto entry = context_.catalog->nodes.find(node);
    const auto configured = std::ranges::find(context_.options.nodes, node, &NodeAddress::node);
    if (entry != context_.catalog->nodes.end() && node != context_.options.node) {
      nodes.push_back({node, entry->second.address});
    } else if (configured != context_.options.nodes.end()) {
      nodes.push_back(*configured);
    }
  }
  if (!log.has_replica(context_.options.node))
    nodes.push_back({context_.options.node, context_.options.get_address()});
  return nodes;
}

std::optional<std::string> ReplicaLauncher::find_foreign_address() const {
  const auto entry = context_.catalog->nodes.find(context_.options.node);
  if (entry == context_.catalog->nodes.end() || entry->second.address == context_.options.get_address())
    return std::nullopt;
  return entry->second.address;
}

HostedReplica* ReplicaLauncher::handle_store_opened(ReplicaId id, const Result<OpenedStore>& store) {
  HostedReplica& hosted = *context_.replicas.find_replica(id);
  if (store) {
    open_errors_.erase(hosted.get_log_name());
    context_.replicas.start_replica(hosted, *store);
    // The catalog may have changed while the store was being opened.
    if (const CatalogLog* log = context_.catalog->find_log(hosted.get_log_name(), hosted.get_log_id());
        log != nullptr && id != kInitialReplicaId)
      update_replica(replicas_.at(log->log_id), *log);
    if (context_.catalog->tombstones.contains(hosted.get_log_id()) ||
        (id != kInitialReplicaId && is_excluded(replicas_.at(hosted.get_log_id()).log)))
      retry_time_ = context_.now;
    return &hosted;
  }
  if (open_errors_.insert_or_assign(hosted.get_log_name(), store.error()).second) {
    context_.environment.observer.log(Severity::kError, "log_name={}: cannot open the replica: {}",
                                      hosted.get_log_name(), store.error().message);
  }
  retry_time_ = std::min(retry_time_, context_.now + kOpenRetryInterval);
  stop_replica(hosted.get_log_id());
  return nullptr;
}

void ReplicaLauncher::stop_replica(LogId log_id) {
  const ReplicaId id = replicas_.extract(log_id).mapped().id;
  unlisted_replicas_.erase(log_id);
  context_.replicas.remove_replica(id);
  context_.environment.volume->close_store(id);
}

void ReplicaLauncher::suspend_replica(LogId log_id) {
  suspended_ids_.insert(log_id);
  stop_replica(log_id);
}

void ReplicaLauncher::resume_replica(LogId log_id) {
  suspended_ids_.erase(log_id);
  retry_time_ = context_.now;
}

void ReplicaLauncher::delete_replica(const std::string& log_name, LogId log_id, Epoch active_epoch) {
  removed_epochs_[log_id] = active_epoch;
  delete_store("log_name=" + log_name, log_id, fmt::to_string(active_epoch));
}

void ReplicaLauncher::delete_store(const std::string& description, LogId log_id,
                                   const std::string& removed_epoch) {
  NodeProperties properties{{std::string(kRemovedEpochPrefix) + format_log_id(log_id), removed_epoch}};
  const auto handle_result = [this, description, log_id](const Result<void>& result) {
    suspended_ids_.erase(log_id);
    if (!result) {
      retry_time_ = std::min(retry_time_, context_.now + kOpenRetryInterval);
      return;
    }
    orphaned_ids_.erase(log_id);
    // The catalog may have placed the log on this node again, or have deleted it.
    if (const auto name = stored_names_.extract(log_id);
        name && !context_.catalog->tombstones.contains(log_id)) {
      pending_logs_.insert(name.mapped());
    } else {
      retry_time_ = context_.now;
    }
    if (stored_ids_.erase(log_id) > 0)
      context_.environment.observer.log(Severity::kInfo, "{}: deleted the replica", description);
  };
  context_.environment.volume->delete_store(log_id, std::move(properties), handle_result);
}

bool ReplicaLauncher::advance() {
  for (const ReplicaId id : reopenings_.take_due_replicas()) open_store(id);
  catch_up_pacer_.set_enabled(context_.replicas.get_active_count() >= min_paced_log_count_);
  for (const LogId log_id : catch_up_pacer_.take_due_logs(context_.now)) {
    const auto replica = replicas_.find(log_id);
    HostedReplica* hosted =
        replica != replicas_.end() ? context_.replicas.find_replica(replica->second.id) : nullptr;
    if (hosted != nullptr && hosted->is_started()) context_.replicas.wake_replica(*hosted);
  }
  if (context_.now >= retry_time_) {
    retry_time_ = TimePoint::max();
    review_all_logs();
  }
  if (pending_logs_.empty() || context_.now < step_time_) return false;
  apply_pending_logs();
  return true;
}

TimePoint ReplicaLauncher::get_next_deadline() const {
  return std::min({retry_time_, reopenings_.get_deadline(), catch_up_pacer_.get_deadline(),
                   pending_logs_.empty() ? TimePoint::max() : std::max(step_time_, context_.now)});
}

void ReplicaLauncher::add_problems(std::vector<Problem>& problems) const {
  if (const std::optional<std::string> address = find_foreign_address()) {
    problems.push_back(
        {fmt::format("this node has address={}, but the catalog has address={}, so it creates no replica",
                     context_.options.get_address(), *address),
         "if the node has moved, run `rwal node add` with its new address; a copy of a cluster needs "
         "another cluster_name",
         "address_changed"});
  }
  // Clients of the initial log see these problems, and must not learn the names of other logs.
  if (!orphaned_ids_.empty()) {
    problems.push_back({fmt::format("the catalog lacks the logs of replica_count={}, such as log_id={:016x}",
                                    orphaned_ids_.size(), *orphaned_ids_.begin()),
                        "the node logs their names; if such a log was deleted, repeat `rwal log delete` with "
                        "--discard-commits",
                        "replica_orphaned"});
  }
  if (open_errors_.empty()) return;
  problems.push_back({fmt::format("replica_count={} cannot be opened: {}", open_errors_.size(),
                                  open_errors_.begin()->second.message),
                      "correct the cause; the node logs the names, and retries by itself",
                      "replica_not_open"});
}

}  // namespace rwal
