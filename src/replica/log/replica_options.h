#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "protocol/node_status.h"

namespace rwal {

class CatchUpPacer;
class LeaseLinks;
class MemoryBudget;
class NodeLoad;

/// Connections beyond `max_connections` that only operators' commands can use.
inline constexpr uint64_t kOperatorConnectionCount = 64;

struct ReplicaOptions {
  LogId log_id;  ///< Of the data directory.
  std::string node;
  std::string rack;
  std::vector<NodeAddress> nodes;  ///< Includes this node.
  uint64_t random_seed = 0;        ///< Differs at each process start. Determines the incarnation.
  Duration unix_time_offset{};     ///< Unix time minus `TimePoint::time_since_epoch()`.

  uint64_t log_budget = 0;
  std::string log_name;
  /// Selects the etcd key: `log_name` for the initial log, and `format_record_name` for a catalog log.
  std::string record_name;
  bool allows_benchmark = false;
  bool has_archive = false;  ///< `Replica` sets it from its environment.

  /// What the replicas of a node share, in addition to the limits above. `Node` sets it. May be null.
  MemoryBudget* memory_budget = nullptr;
  const LeaseLinks* lease_links = nullptr;  ///< `Node` sets it for catalog logs.
  /// Prewrites only the segments that commits may soon need, because the disk is mainly for other logs.
  bool prewrites_on_demand = false;
  /// A stream that always has this much in the network uses several connections.
  uint64_t parallel_stream_bytes = 256 * kKiB;
  uint64_t max_connections = 16384;
  uint64_t archive_object_bytes = 16 * kMiB;
  /// Committed commits are uploaded after this time even if they do not fill an object.
  Duration archive_interval = std::chrono::seconds(5);
  Duration min_archive_retention{};  ///< Younger history does not expire.
  /// The text of each setting that should be equal on all nodes, by key.
  std::map<std::string, std::string> shared_settings;

  /// A checkpoint needs the `log_id` of its position. False for the initial log, whose programs may store
  /// only an lsn.
  bool requires_position_log_id = false;
  /// An earlier replica on this node has seen this epoch, so a record that precedes it is stale.
  Epoch min_active_epoch;
  CatchUpPacer* catch_up_pacer = nullptr;  ///< `Node` sets it for catalog logs.
  bool allows_start_without_archive = false;
  /// The certificate names that may open a writer name, by writer name.
  std::map<std::string, std::vector<std::string>> writer_certificates{};
  /// Each this many replicas of the node allow one more progress tick between two control ticks.
  int64_t replicas_per_progress_tick = 32;
  /// With this many active replicas on the node, a slow log has one small batch in flight at a time.
  int64_t many_active_replica_count = 400;

  // The commit path reads only the remaining members, which fill one cache line.
  Duration failure_timeout = std::chrono::milliseconds(250);
  uint64_t max_commit_bytes = kMiB;
  uint64_t max_intake_bytes = 64 * kMiB;  ///< Received commits that have no lsn yet.
  uint64_t max_cache_bytes = 96 * kMiB;   ///< Recent batches that are served from memory.
  NodeLoad* node_load = nullptr;          ///< `Node` sets it for catalog logs.
  uint64_t max_generation_count = 32768;  ///< Entries of the writer table.
  uint64_t network_thread_count = 1;
  /// Peers and clients use `Network::open_channel`. False for the initial log, which release 0.4 may share.
  bool shares_connections = false;
  /// The node's heartbeats show which peers run, so the replica sends its state only when it changes, and
  /// gets no tick while it is idle. `Replica` sets it for a catalog log whose environment has `node_health`,
  /// and for the initial log in `start_reports`.
  bool sends_reports = false;

  [[nodiscard]] Member get_self() const { return {node, random_seed | 1U}; }
  [[nodiscard]] std::string get_address() const {
    for (const NodeAddress& entry : nodes) {
      if (entry.node == node) return entry.address;
    }
    return {};
  }
  /// Returns the index of `name` in a catalog log's placement: 0 for its preferred primary, 1 for its
  /// preferred standby. All nodes of the initial log have 0.
  [[nodiscard]] int64_t get_placement_index(const std::string& name) const {
    return shares_connections ? std::ranges::find(nodes, name, &NodeAddress::node) - nodes.begin() : 0;
  }
  /// The longest period of heartbeats and of `Replica::handle_tick`.
  [[nodiscard]] Duration get_tick_interval() const {
    return std::min<Duration>(failure_timeout / 5, std::chrono::milliseconds(50));
  }
  /// The longest time for which peers do not learn of the progress of a log, beyond one tick. It is also the
  /// period of the control path while the log has only commits. Zero with periodic heartbeats.
  [[nodiscard]] Duration get_report_interval() const {
    return sends_reports ? 10 * get_tick_interval() : Duration{};
  }
  /// Returns for how long this node did not run, if `elapsed` has passed since its previous tick.
  [[nodiscard]] Duration compute_pause(Duration elapsed) const {
    return std::max(Duration{}, elapsed - 2 * get_tick_interval());
  }
};

}  // namespace rwal
