#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "format/archive_chain.h"
#include "format/control_record.h"
#include "format/epoch_record.h"
#include "protocol/engine_status.h"
#include "rwal/result.h"

namespace rwal {

enum class Role : uint8_t {
  kStarting,  ///< Has not read the epoch record yet.
  kSpare,
  kStandby,
  kCandidate,
  kPrimary,
  kStopped,  ///< A stop rule applied. The node keeps its data and only reports its status.
};

std::string_view get_role_name(Role role);

struct NodeAddress {
  std::string node;
  std::string address;

  friend bool operator==(const NodeAddress&, const NodeAddress&) = default;
};

/// Something that is wrong, and what the operator can do about it.
struct Problem {
  std::string description;
  std::string action;
  /// A constant snake_case name for the cause, such as `etcd_unavailable`. It is a label of `rwal_problem`.
  std::string kind;
  /// The node could not take part in an epoch change, so `can_fail_over` does not count on it.
  bool prevents_failover = false;
};

/// The kind of a problem that prevents a failover only if another etcd member fails too.
constexpr const char* kEtcdEndpointProblem = "etcd_endpoint_failing";

struct NodeStatus {
  std::string node;
  std::string rack;
  LogId log_id;
  Role role = Role::kStarting;
  Epoch fence_epoch;
  std::optional<ActiveEpoch> active;
  std::vector<NodeAddress> nodes;
  std::vector<Problem> problems;

  Lsn first_lsn;  ///< The first lsn in the live log.
  Lsn durable_lsn;
  Lsn commit_lsn;
  Lsn archived_lsn;
  ArchiveView archive;
  bool is_synchronized = false;
  bool is_ready = false;       ///< Synchronized, and neither its disk nor its commits are stalled.
  bool is_writable = false;    ///< Only on the primary.
  bool can_fail_over = false;  ///< Only on the primary.
  bool is_checkpoint_requested = false;
  bool is_archive_overridden = false;
  bool allows_benchmark = false;
  bool has_archive = false;
  std::vector<Consumer> consumers;

  uint64_t log_budget = 0;
  uint64_t used_bytes = 0;
  uint64_t held_bytes = 0;        ///< The part of `used_bytes` that may not be recycled.
  uint64_t unprepared_bytes = 0;  ///< Segment space that is not prewritten yet.
  std::optional<double> seconds_until_full;
  uint64_t lag_bytes = 0;  ///< Committed on the primary, but not durable here.
  uint64_t intake_bytes = 0;
  uint64_t uncommitted_bytes = 0;
  uint64_t writer_count = 0;
  uint64_t reader_count = 0;
  /// The silence after which this node suspects another one while it has commits. Zero for release 0.4.
  Duration suspicion_timeout{};

  // Counters since the process started.
  uint64_t flush_count = 0;
  uint64_t confirmed_count = 0;
  uint64_t truncation_count = 0;
  uint64_t reseed_count = 0;
  uint64_t repair_count = 0;
  std::map<ErrorCode, uint64_t> refusal_counts;

  /// The last epoch whose start is on this node's disk, activated or not, without incarnations.
  std::optional<ActiveEpoch> last_stored_epoch;

  std::map<std::string, ConsumerOwner> consumer_owners;
  std::vector<std::string> lagging_consumers;
  std::vector<TimeRun> time_runs;  ///< Release 0.2 sends none.
  std::optional<Duration> min_archive_retention;
  std::vector<std::string> removed_nodes;
  /// The Unix time in seconds at which each certificate, "node" or "etcd", or its authority expires.
  std::map<std::string, int64_t> certificate_expiry_times;

  uint32_t format_version = 0;
  uint32_t max_format_version = 0;  ///< Of this node's release.

  std::vector<EngineStatus> engines;  ///< Only on the primary.
};

}  // namespace rwal
