#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"

// The catalog is intent. A log's epoch record is the only authority on which replicas may confirm commits.

namespace rwal {

enum class NodeState : uint8_t { kActive, kDraining };

struct CatalogNode {
  std::string rack;
  std::string address;  ///< HOST:PORT.
  NodeState state = NodeState::kActive;

  friend bool operator==(const CatalogNode&, const CatalogNode&) = default;
};

struct LogSettings {
  uint64_t log_budget = 0;
  std::string primary_rack;  ///< Empty for no preference.

  friend bool operator==(const LogSettings&, const LogSettings&) = default;
};

/// `kBackgroundBalance` evens out a healthy cluster, and moves no member of a busy log.
enum class MoveReason : uint8_t { kReplacement, kDrain, kBalance, kBackgroundBalance };

struct ReplicaMove {
  std::string source;  ///< Empty if the log only gains a replica.
  std::string target;
  MoveReason reason = MoveReason::kReplacement;

  friend bool operator==(const ReplicaMove&, const ReplicaMove&) = default;
};

enum class RunState : uint8_t {
  kRunning,
  kStopped,  ///< No node runs a replica, and the controller moves none.
  kSealed,   ///< Stopped for good, because its deletion has begun.
};

/// A log that `rwal recover`, `rwal restore` or `rwal reinstate` has replaced by another of the same name.
/// Its replicas keep their data until `rwal log delete` names it.
struct SupersededLog {
  LogId log_id;
  std::vector<std::string> replicas;

  friend bool operator==(const SupersededLog&, const SupersededLog&) = default;
};

/// A log from `rwal log create`.
struct CatalogLog {
  std::string log_name;
  LogId log_id;  ///< A name that is created again has another one.
  LogSettings settings;
  /// The nodes that should have a replica: the preferred primary, the preferred standby, then the spares.
  std::vector<std::string> replicas;
  std::optional<ReplicaMove> move;  ///< `replicas` has its source, and ends with its target.
  RunState run_state = RunState::kRunning;
  std::vector<std::string> stopped_nodes;  ///< These run no replica of a running log.
  std::vector<SupersededLog> superseded_logs;
  uint64_t settings_version =
      0;  ///< Increases when `settings` change. It orders their copies in the archive.

  [[nodiscard]] bool has_replica(const std::string& node) const {
    return std::ranges::count(replicas, node) > 0;
  }
  [[nodiscard]] bool is_stopped() const { return run_state != RunState::kRunning; }
  [[nodiscard]] bool is_stopped_on(const std::string& node) const {
    return is_stopped() || std::ranges::count(stopped_nodes, node) > 0;
  }
  [[nodiscard]] const SupersededLog* find_superseded_log(LogId old_log_id) const {
    const auto log = std::ranges::find(superseded_logs, old_log_id, &SupersededLog::log_id);
    return log == superseded_logs.end() ? nullptr : &*log;
  }
  /// Returns `replicas` as it will be after `move`.
  [[nodiscard]] std::vector<std::string> list_final_replicas() const {
    std::vector<std::string> nodes = replicas;
    if (!move || move->source.empty()) return nodes;
    std::erase(nodes, move->target);
    std::ranges::replace(nodes, move->source, move->target);
    return nodes;
  }
  friend bool operator==(const CatalogLog&, const CatalogLog&) = default;
};

/// By `log_id`: the nodes that have not yet reported that they have no data of that deleted log.
using Tombstones = std::map<LogId, std::vector<std::string>>;

/// Omits the cluster's *initial log*, which `rwal init` creates as `log_name` on all configured nodes.
struct Catalog {
  std::string cluster_name;
  uint64_t generation = 0;  ///< Increases with each change. Zero before the first one.
  std::map<std::string, CatalogNode> nodes;
  std::map<std::string, CatalogLog> logs;  ///< By `log_name`.
  Tombstones tombstones;                   ///< Only these delete the last replicas of a log.

  [[nodiscard]] const CatalogLog* find_log(const std::string& log_name, LogId log_id) const {
    const auto entry = logs.find(log_name);
    return entry != logs.end() && entry->second.log_id == log_id ? &entry->second : nullptr;
  }
  friend bool operator==(const Catalog&, const Catalog&) = default;
};

/// Returns the name of a catalog log in etcd and in its archive marker. No `log_name` has a slash, so it is
/// not that of an initial log, or of a log of another cluster.
inline std::string format_record_name(std::string_view cluster_name, std::string_view log_name) {
  return fmt::format("{}/records/{}", cluster_name, log_name);
}

/// Returns the name under which etcd keeps the last record of a `SupersededLog`.
inline std::string format_superseded_record_name(std::string_view cluster_name, LogId log_id) {
  return fmt::format("{}/superseded/{:016x}", cluster_name, log_id);
}

/// Returns the `log_name` in a result of `format_record_name`, or nothing for that of an initial log.
inline std::optional<std::string_view> parse_record_name(std::string_view record_name) {
  const size_t separator = record_name.rfind('/');
  if (separator == std::string_view::npos) return std::nullopt;
  return record_name.substr(separator + 1);
}

}  // namespace rwal
