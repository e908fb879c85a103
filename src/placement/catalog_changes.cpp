#include "placement/catalog_changes.h"

#include "config/config.h"
#include "config/units.h"

namespace rwal {
namespace {

Result<void> validate_settings(const LogSettings& settings) {
  if (settings.log_budget < kMinLogBudget || settings.log_budget > kMaxLogBudget) {
    return make_error(ErrorCode::kInvalidArgument, "log_budget={} is outside the range {} to {}",
                      format_size(settings.log_budget), format_size(kMinLogBudget),
                      format_size(kMaxLogBudget));
  }
  return settings.primary_rack.empty() ? Result<void>() : validate_identifier(settings.primary_rack);
}

Result<void> check_no_superseded_replica(const Catalog& catalog, const std::string& node) {
  for (const auto& [log_name, log] : catalog.logs) {
    for (const SupersededLog& old_log : log.superseded_logs) {
      if (std::ranges::count(old_log.replicas, node) == 0) continue;
      return make_error(
          ErrorCode::kInvalidArgument,
          "node={0} has a replica of the superseded log_id={2:016x}, which `rwal reinstate` may "
          "need; run `rwal log delete {1} --log-id {2:016x} --discard-commits` first, or pass "
          "--abandon-superseded",
          node, log_name, old_log.log_id);
    }
  }
  return {};
}

}  // namespace

std::vector<std::string> list_changed_logs(const Catalog& before, const Catalog& after) {
  std::vector<std::string> log_names;
  auto old_entry = before.logs.begin();
  for (const auto& [log_name, log] : after.logs) {
    for (; old_entry != before.logs.end() && old_entry->first < log_name; ++old_entry)
      log_names.push_back(old_entry->first);
    if (old_entry == before.logs.end() || old_entry->first != log_name || (old_entry++)->second != log)
      log_names.push_back(log_name);
  }
  for (; old_entry != before.logs.end(); ++old_entry) log_names.push_back(old_entry->first);
  return log_names;
}

Result<void> add_logs(Catalog& catalog, const std::vector<CatalogLog>& logs, const PlacementLimits& limits) {
  std::set<std::string_view> names;
  ReplicaPlacer placer(catalog, limits);
  for (const CatalogLog& log : logs) {
    RWAL_RETURN_IF_ERROR(validate_identifier(log.log_name));
    RWAL_RETURN_IF_ERROR(validate_settings(log.settings));
    if (!names.insert(log.log_name).second)
      return make_error(ErrorCode::kInvalidArgument, "the request has log_name={} twice", log.log_name);
    const auto [entry, is_new] = catalog.logs.emplace(log.log_name, log);
    if (catalog.logs.size() > kMaxLogCount)
      return make_error(ErrorCode::kNoSpace, "log_name={} exceeds the limit of {} logs", log.log_name,
                        kMaxLogCount);
    if (is_new) {
      auto replicas = placer.place_log(log.settings);
      if (!replicas)
        return make_error(replicas.error().code, "cannot place log_name={}: {}", log.log_name,
                          replicas.error().message);
      entry->second.replicas = std::move(*replicas);
    } else if (const LogSettings& existing = entry->second.settings; existing != log.settings) {
      return make_error(ErrorCode::kAlreadyExists,
                        "log_name={} already exists with log_budget={} primary_rack={:?}", log.log_name,
                        format_size(existing.log_budget), existing.primary_rack);
    }
  }
  return {};
}

Result<void> set_log_settings(Catalog& catalog, const std::string& log_name,
                              std::optional<uint64_t> log_budget,
                              const std::optional<std::string>& primary_rack) {
  const auto entry = catalog.logs.find(log_name);
  if (entry == catalog.logs.end())
    return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name);
  CatalogLog& log = entry->second;
  const LogSettings settings{log_budget.value_or(log.settings.log_budget),
                             primary_rack.value_or(log.settings.primary_rack)};
  if (std::exchange(log.settings, settings) != settings) ++log.settings_version;
  RWAL_RETURN_IF_ERROR(validate_settings(log.settings));
  if (!primary_rack || primary_rack->empty()) return {};
  if (std::ranges::none_of(catalog.nodes, [&](const auto& node) {
        return node.second.state == NodeState::kActive && node.second.rack == *primary_rack;
      }))
    return make_error(ErrorCode::kInvalidArgument, "no active node is in primary_rack={}", *primary_rack);
  // Without such a replica, the controller moves the first one.
  const auto end = log.replicas.end() - (log.move ? 1 : 0);
  const auto primary = std::find_if(log.replicas.begin(), end, [&](const std::string& node) {
    return catalog.nodes.contains(node) && catalog.nodes.at(node).rack == *primary_rack;
  });
  if (primary != end) std::rotate(log.replicas.begin(), primary, primary + 1);
  return {};
}

Result<void> set_log_stopped(Catalog& catalog, const std::string& log_name, const std::string& node,
                             bool is_stopped) {
  const auto entry = catalog.logs.find(log_name);
  if (entry == catalog.logs.end())
    return make_error(ErrorCode::kNotFound, "the cluster has no log={:?}", log_name);
  CatalogLog& log = entry->second;
  if (!node.empty() && !log.has_replica(node))
    return make_error(ErrorCode::kNotFound, "log_name={} has no replica on node={:?}", log_name, node);
  if (log.run_state == RunState::kSealed && !is_stopped) {
    return make_error(ErrorCode::kInvalidArgument, "log_name={} is sealed; repeat `rwal log delete`",
                      log_name);
  }
  if (!is_stopped) {
    log.run_state = RunState::kRunning;
    log.stopped_nodes.clear();
  }
  if (!is_stopped || log.is_stopped_on(node)) return {};
  log.stopped_nodes.push_back(node);
  if (node.empty() || std::ranges::all_of(log.replicas, std::bind_front(&CatalogLog::is_stopped_on, &log))) {
    log.run_state = RunState::kStopped;
    log.stopped_nodes.clear();
  }
  return {};
}

Result<void> seal_stopped_log(Catalog& catalog, const std::string& log_name, LogId log_id) {
  if (catalog.find_log(log_name, log_id) == nullptr) return {};
  CatalogLog& log = catalog.logs.at(log_name);
  if (!log.is_stopped()) {
    return make_error(ErrorCode::kUnavailable,
                      "log_id={:016x} is not stopped, and this node has no seal of it", log_id);
  }
  log.run_state = RunState::kSealed;
  return {};
}

Result<void> delete_log(Catalog& catalog, const std::string& log_name, LogId log_id) {
  // Each node reads the tombstones once a second.
  constexpr size_t kMaxTombstoneCount = 1000;
  const auto entry = catalog.logs.find(log_name);
  if (entry == catalog.logs.end()) return {};
  CatalogLog& log = entry->second;
  const bool is_current = log.log_id == log_id;
  if (!is_current && log.find_superseded_log(log_id) == nullptr) return {};
  if (catalog.tombstones.size() >= kMaxTombstoneCount) {
    return make_error(ErrorCode::kNoSpace, "log_count={} deletions wait for node={}; start or remove it",
                      catalog.tombstones.size(), catalog.tombstones.begin()->second.front());
  }
  std::set deleted_ids{log_id};
  for (const SupersededLog& old_log : log.superseded_logs) {
    if (is_current) deleted_ids.insert(old_log.log_id);
  }
  std::erase_if(log.superseded_logs, [&](const SupersededLog& old_log) { return old_log.log_id == log_id; });
  if (is_current) catalog.logs.erase(entry);
  // A node that the entry no longer lists may still have a replica.
  for (const LogId deleted_id : deleted_ids) {
    for (const auto& [name, node] : catalog.nodes) catalog.tombstones[deleted_id].push_back(name);
  }
  return {};
}

void acknowledge_tombstones(Catalog& catalog, const std::string& node, const std::vector<LogId>& log_ids) {
  for (const LogId log_id : log_ids) {
    const auto tombstone = catalog.tombstones.find(log_id);
    if (tombstone == catalog.tombstones.end()) continue;
    std::erase(tombstone->second, node);
    if (tombstone->second.empty()) catalog.tombstones.erase(tombstone);
  }
}

Result<void> add_node(Catalog& catalog, const std::string& name, const std::string& rack,
                      const std::string& address) {
  RWAL_RETURN_IF_ERROR(validate_identifier(name));
  RWAL_RETURN_IF_ERROR(validate_address(address));
  for (const auto& [other_name, other] : catalog.nodes) {
    if (other_name != name && other.address == address)
      return make_error(ErrorCode::kAlreadyExists, "address={} belongs to node={}", address, other_name);
  }
  CatalogNode& node = catalog.nodes[name];
  node.address = address;
  if (!rack.empty()) node.rack = rack;
  if (node.rack.empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "node={} is new to a cluster with several logs, so it needs --rack", name);
  return validate_identifier(node.rack);
}

Result<void> set_node_state(Catalog& catalog, const std::string& name, NodeState state,
                            const PlacementLimits& limits, const ClusterLoad& load) {
  const auto node = catalog.nodes.find(name);
  if (node == catalog.nodes.end())
    return make_error(ErrorCode::kNotFound, "the cluster has no node={:?}", name);
  if (std::exchange(node->second.state, state) == state || state == NodeState::kActive) return {};
  ReplicaPlacer placer(catalog, limits, load);
  std::multimap<uint64_t, CatalogLog, std::greater<>> logs;
  for (const auto& [log_name, log] : catalog.logs) {
    CatalogLog moved{log_name, log.log_id, log.settings, log.list_final_replicas()};
    if (moved.has_replica(name)) logs.emplace(placer.get_held_bytes(log), std::move(moved));
  }
  for (const auto& [held_bytes, log] : logs) {
    const std::optional<std::string> target = placer.select_target(log, name);
    if (!target) {
      return make_error(
          ErrorCode::kNoSpace,
          "no reachable node can take the replica of log_name={} from node={} without leaving that log "
          "in fewer racks or exceeding its node_budget{}; add a node in rack={} first",
          log.log_name, name, held_bytes > 0 ? fmt::format(" with held_bytes={}", held_bytes) : "",
          node->second.rack);
    }
    placer.count_move(log, {name, *target});
  }
  return {};
}

Result<void> remove_node(Catalog& catalog, const std::string& name, bool abandons_superseded) {
  const auto replica_count =
      std::ranges::count_if(catalog.logs, [&](const auto& log) { return log.second.has_replica(name); });
  if (replica_count > 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "node={0} has replica_count={1}; run `rwal node drain --node {0} --wait` first", name,
                      replica_count);
  }
  if (!abandons_superseded && catalog.nodes.contains(name))
    RWAL_RETURN_IF_ERROR(check_no_superseded_replica(catalog, name));
  catalog.nodes.erase(name);
  std::vector<LogId> deleted_ids;
  for (const auto& [log_id, nodes] : catalog.tombstones) deleted_ids.push_back(log_id);
  acknowledge_tombstones(catalog, name, deleted_ids);
  return {};
}

}  // namespace rwal
