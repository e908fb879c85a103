#pragma once

#include <string>
#include <vector>

#include "protocol/node_status.h"
#include "protocol/traffic_report.h"

// Requests that concern the whole cluster. Any node answers them, on a connection whose `ClientHello` has
// `is_cluster_scope`. cluster_schema.h has their encoding.

namespace rwal {

/// The answer is a `LogLocations` that omits unknown names. It reflects each `CreateLogs` that has succeeded.
struct LocateLogs {
  std::vector<std::string> log_names;
};

/// The answer is a `LogLocations` with all logs that the client's certificate covers.
struct ListLogs {};

/// Places the logs. The answer is a `LogLocations`, once the catalog has them, which can be before they are
/// writable. Repeating the request with the same settings succeeds.
struct CreateLogs {
  std::vector<std::string> log_names;
  uint64_t log_budget = 0;  ///< Zero selects the answering node's `log_budget`.
  std::string primary_rack;
};

// The answer to each of the next five is a `LogLocations` without logs. Each is idempotent.

/// Changes the settings that are given.
struct SetLogSettings {
  std::string log_name;
  std::optional<uint64_t> log_budget;
  std::optional<std::string> primary_rack;
};

/// For a running log, only a node whose replica has committed a `SealRecord` accepts it.
struct DeleteLog {
  std::string log_name;
  LogId log_id;
  /// Deletes only the receiver's replica, and fails with kNotFound unless the catalog has no such log.
  bool is_orphaned = false;
};

/// Adds a node to the catalog, or changes its address. Without `rack`, it creates no first catalog.
struct AddNode {
  std::string node;
  std::string rack;
  std::string address;
};

struct SetNodeState {
  std::string node;
  bool is_draining = false;
};

/// Has no effect in a cluster without a catalog.
struct RemoveNode {
  std::string node;
  bool abandons_superseded = false;  ///< Proceeds although the node has replicas of superseded logs.
};

/// The answer is a `LogLocations` with this log. Each node applies the change when it next reads the catalog.
struct SetLogStopped {
  std::string log_name;
  bool is_stopped = false;
  std::string node;  ///< If not empty, only its replica stops.
};

/// The node first reads the catalog. The answer is a `RunningReplicas`.
struct ListRunningReplicas {
  std::string log_name;  ///< If not empty, the answer covers only the logs of that name.
};

struct RunningReplicas {
  std::vector<LogId> log_ids;  ///< Ascending. Any other log is durably stopped on this node, or absent.
};

/// Reads the store of a stopped log. The answer is a `StoppedReplicaPart`.
struct ReadStoppedReplica {
  std::string log_name;
  LogId log_id;
  BatchIndex start_index;  ///< Zero selects the snapshot and the description of the store.
};

struct StoppedReplicaPart {
  LogPosition end;
  std::string bytes;  ///< Consecutive batches, or the state of the snapshot if there is one.
  std::vector<LogPosition> segment_ends;
  bool is_tail_damaged = false;
};

/// The limit on the joined parts of one `WriteDraft`.
inline constexpr uint64_t kMaxDraftWriteBytes = 32 * kMiB;

/// Extends the store of a `log_id` that the catalog does not have yet. `log_name` must be stopped or unused.
/// The answer is a `StoppedReplicaPart` with the durable end.
struct WriteDraft {
  std::string log_name;
  LogId log_id;
  uint64_t log_budget = 0;
  uint64_t log_bytes = 0;    ///< Of all batches of the complete draft.
  bool is_snapshot = false;  ///< `bytes` is the state of a trimmed log, and precedes all batches.
  std::string bytes;
  uint64_t offset = 0;    ///< The size of the preceding parts of `bytes`.
  bool has_more = false;  ///< `bytes` continues in the next request.
};

struct ReplicaPosition {
  std::string log_name;
  LogId log_id;
  LogPosition position;
};

/// From a node that is about to delete replicas. The answer is a `HistoriesChecked`.
struct CheckHistories {
  std::vector<ReplicaPosition> positions;
  /// Reservations that nobody has finished. The receiver fences its replica at each `position.epoch`, which
  /// makes the primary start an epoch.
  std::vector<ReplicaPosition> abandoned_reservations;
};

struct HistoriesChecked {
  std::string node;
  std::vector<LogId> log_ids;  ///< The durable history of its replica includes the requested position.
};

struct LogLocation {
  std::string log_name;
  LogId log_id;
  std::vector<NodeAddress> replicas;
  bool shares_connections = false;  ///< See `ReplicaOptions::shares_connections`.
  uint64_t log_budget = 0;
  std::string primary_rack;
  std::string move_source;
  std::string move_target;                    ///< Empty unless one of `replicas` is being added.
  std::vector<std::string> stopped_nodes;     ///< Those of `replicas` that `rwal log stop` has stopped.
  std::vector<LogId> superseded_log_ids;      ///< Their replicas still take space.
  std::vector<std::string> superseded_nodes;  ///< One entry for each of those replicas.
};

struct LogLocations {
  std::vector<LogLocation> logs;
  std::vector<NodeAddress> nodes;  ///< Of the whole cluster.
  uint64_t catalog_generation = 0;
  std::map<std::string, std::string> racks;  ///< By node.
  std::vector<std::string> draining_nodes;
};

/// The answer is the `NodeSummary` of the node that receives it.
struct GetNodeSummary {
  bool requires_all_logs = false;  ///< Fails unless the certificate is one for the whole cluster.
  bool includes_catalog = false;   ///< Likewise, if the node has a catalog.
  bool is_traffic_report = false;  ///< Likewise. The answer has only `node` and `traffic`.
};

/// The few fields of a `NodeStatus` that a list of many logs shows.
struct ReplicaSummary {
  std::string log_name;
  LogId log_id;
  Role role = Role::kStarting;
  std::optional<ActiveEpoch> active;
  Lsn commit_lsn;
  bool is_synchronized = false;
  bool is_writable = false;
  bool can_fail_over = false;
  uint64_t used_bytes = 0;
  uint64_t held_bytes = 0;
  uint64_t confirmed_count = 0;
  // Of the commits that this replica has confirmed in the last 5 to 10 s.
  double commits_per_second = 0;
  double bytes_per_second = 0;
  Duration p99_latency{};
  std::vector<Problem> problems;
  bool is_initial_log = false;
  uint64_t log_budget = 0;
  // For `rwal etcd rebuild`.
  Epoch fence_epoch;
  std::optional<ActiveEpoch> last_stored_epoch;
  uint64_t intake_bytes = 0;
};

/// See `LinkHealth`.
struct LinkMeasurements {
  Duration round_trip{};
  Duration stream_delay{};
  double loss_fraction = 0;
};

/// The recent delays of a node's disk, CPU and links. See `DiskHealth` and `NetworkHealth`.
struct NodeMeasurements {
  Duration flush_latency{};
  Duration stall_duration{};  ///< Of the pending flush or of recurring stalls.
  Duration scheduling_delay{};
  bool is_overloaded = false;
  std::map<std::string, LinkMeasurements> links;  ///< By peer.
};

struct NodeSummary {
  std::string node;
  std::string rack;
  uint64_t catalog_generation = 0;
  uint64_t node_budget = 0;
  std::vector<ReplicaSummary> replicas;  ///< Of the logs that the client's certificate covers.
  uint64_t used_bytes = 0;               ///< By those of `replicas` that count toward `node_budget`.
  // With `includes_catalog`.
  std::string encoded_catalog;      ///< The tagged `Catalog` of `catalog_generation`.
  uint64_t highest_generation = 0;  ///< That any node has reported to this one.
  NodeMeasurements measurements;
  TrafficReport traffic;  ///< With `is_traffic_report`.
};

}  // namespace rwal
