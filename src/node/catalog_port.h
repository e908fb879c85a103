#pragma once

#include <memory>

#include "format/record_requests.h"
#include "placement/catalog_changes.h"

namespace rwal {

/// From this many active logs on, work in the background can delay their commits.
inline constexpr int64_t kMinBusyLogCount = 16;

/// The settings of a node that concern the catalog.
struct ClusterOptions {
  std::map<std::string, CatalogNode> configured_nodes;  ///< The first catalog has them.
  uint64_t node_budget = 0;
  uint64_t max_replicas_per_node = UINT64_MAX;
  Duration replacement_delay = std::chrono::minutes(10);
  uint64_t store_budget = 0;             ///< The part of `node_budget` for replicas. Zero if it is unknown.
  uint64_t catch_up_rate = 200'000'000;  ///< See `CatchUpPacer`.
  int64_t min_paced_log_count =
      kMinBusyLogCount;  ///< With fewer active logs, `catch_up_rate` does not apply.
};

struct CatalogRequest {
  /// A generation that existed before this request. If etcd's is lower, etcd has lost changes.
  uint64_t min_generation = 0;
  CatalogChange change;  ///< Empty for a read. May run on another thread, and several times.
  /// At most `kMaxRecordOperationCount` epoch records, which are read linearizably after the catalog.
  std::vector<std::string> record_names;
};

struct CatalogResult {
  /// The newest that the node has: etcd's, or else the one in its data directory. Never null.
  std::shared_ptr<const Catalog> catalog;
  bool is_stored = false;        ///< The data directory has `catalog` durably.
  uint64_t etcd_generation = 0;  ///< Zero unless etcd has answered.
  bool is_etcd_stale = false;    ///< etcd has answered with an earlier generation than one that has existed.
  Result<void> read_status;      ///< Succeeds if `catalog` is the result of a linearizable read.
  Result<void> change_status;    ///< Includes `read_status`. After kUnavailable the change may still happen.
  RecordResults records;         ///< Those of `record_names`, if `read_status` is a success.
  /// If not null, `changed_logs` is `list_changed_logs` of this and `catalog`, which saves the node that
  /// work.
  std::shared_ptr<const Catalog> previous_catalog{};
  std::vector<std::string> changed_logs{};
};

/// The catalog in etcd. Requests run in order, and each ends in `Node::handle_catalog_result`.
class CatalogPort {
 public:
  virtual ~CatalogPort() = default;
  virtual void submit_request(CatalogRequest request) = 0;
};

}  // namespace rwal
