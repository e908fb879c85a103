#pragma once

#include <random>

#include "node/node_service.h"

namespace rwal {

/// Creates, opens and stops the replicas of catalog logs.
class ReplicaLauncher {
 public:
  explicit ReplicaLauncher(const NodeContext& context)
      : context_(context), random_(context.options.random_seed) {}

  /// Creates each replica that the catalog places on this node and that does not exist. Never stops one.
  void create_missing_replicas();
  /// Returns the replica if it has started. After an error it is destroyed, and created again later.
  HostedReplica* handle_store_opened(ReplicaId id, const Result<OpenedStore>& store);
  /// Destroys a started replica of a catalog log, and keeps its data. The next `create_missing_replicas`
  /// creates a new one if the catalog still places it here.
  void stop_replica(ReplicaId id);

  /// Retries the stores that could not be opened.
  void advance();
  [[nodiscard]] TimePoint get_next_deadline() const { return retry_time_; }
  void add_problems(std::vector<Problem>& problems) const;

 private:
  void create_replica(const CatalogLog& log);
  [[nodiscard]] ReplicaOptions create_options(const CatalogLog& log);

  const NodeContext& context_;
  std::mt19937_64 random_;
  std::map<LogId, ReplicaId> replica_ids_;
  std::map<std::string, Error> open_errors_;  ///< By `log_name`, until the store opens.
  TimePoint retry_time_ = TimePoint::max();
};

}  // namespace rwal
